package io.stategrid.risk;

/**
 * What an entry of a {@link Statement} would do. Nothing is written.
 *
 * @param status {@code APPLIED} for an execution that is not stored
 * @param due whether it lists a {@linkplain StatementCoverage#isDue due} trade
 * @param requiredTimeMs the stored time of another execution that {@link StatementCoverage}
 *     requires, or 0
 */
record EntryCheck(RiskStatus status, boolean due, long requiredTimeMs) {}
