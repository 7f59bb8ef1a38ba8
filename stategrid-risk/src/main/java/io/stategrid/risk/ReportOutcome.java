package io.stategrid.risk;

/**
 * The result of an {@link OrderReport}.
 *
 * @param status whether the report applied, or why not; {@code HALTED} if it has halted the book
 * @param open whether the order has an {@link OpenOrder} row
 * @param needsStatement whether the report's source is suspended
 */
public record ReportOutcome(RiskStatus status, boolean open, boolean needsStatement) {}
