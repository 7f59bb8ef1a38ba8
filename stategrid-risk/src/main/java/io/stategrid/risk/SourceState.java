package io.stategrid.risk;

/**
 * The state of one source of a book, after a call of its {@link Reconciler}.
 *
 * @param status {@code APPLIED}, unless a step of a statement has failed
 * @param needsStatement whether the source is suspended
 * @param statementId changes with each suspension and each new statement
 * @param fromMs the time from which a statement must list the executions; 0 for all
 * @param cutoffMs the cutoff of the book's position file, or 0
 * @param hasRemainingWork whether {@code detail} lists orders to settle before a completion
 * @param detail those orders, the cause of {@code status}, or what a renewal has done about a drop
 *     copy
 * @param lastTradeTimeMs the venue's time of the source's newest trade within the retention, or 0
 */
public record SourceState(
    RiskStatus status,
    boolean needsStatement,
    long statementId,
    long fromMs,
    long cutoffMs,
    boolean hasRemainingWork,
    String detail,
    long lastTradeTimeMs) {
  static final String ID_SEPARATOR = "\0";
}
