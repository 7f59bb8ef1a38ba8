package io.stategrid.risk;

import java.util.List;

/**
 * How a {@link Statement} ended.
 *
 * @param status {@code APPLIED} if the source has resumed; {@code HALTED} if it has, but an entry
 *     has halted the book; {@code STALE_STATEMENT} if a newer statement is needed; {@code
 *     UNRECONCILED} if the statement contradicts the book
 * @param detail the cause of any other status than {@code APPLIED}
 * @param releasedOrderIds the open orders that the statement omitted
 */
public record StatementResult(RiskStatus status, String detail, List<String> releasedOrderIds) {}
