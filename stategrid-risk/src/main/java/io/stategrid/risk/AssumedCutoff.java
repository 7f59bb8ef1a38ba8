package io.stategrid.risk;

/**
 * The cutoff of a file that may include later executions.
 *
 * @param timeMs the stated cutoff, or else the file's modification time or the start of its export
 * @param uncertainUntilMs the end of the export, or without a stated cutoff the start of the
 *     import. An execution between the two times is booked, and halts its book.
 */
public record AssumedCutoff(long timeMs, long uncertainUntilMs) {}
