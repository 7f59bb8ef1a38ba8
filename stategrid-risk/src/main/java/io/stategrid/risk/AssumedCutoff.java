package io.stategrid.risk;

/**
 * The cutoff of the books and positions that a file creates if nobody has stated one.
 *
 * @param timeMs the latest time at which the file can have been produced
 * @param uncertainUntilMs the start of the import. An execution between the two times is booked,
 *     and halts its book, because only a file's modification time says that the file lacks it.
 */
public record AssumedCutoff(long timeMs, long uncertainUntilMs) {}
