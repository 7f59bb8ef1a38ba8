package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.EnumField;
import io.stategrid.Schema;

/**
 * The state of an order after a report.
 *
 * @param status whether the report applied, or why not
 * @param open whether the order has an {@link OpenOrder} row
 * @param unreconciled whether its booked quantity differs from its venue's
 */
public record ReportResult(RiskStatus status, boolean open, boolean unreconciled) {
  private static final Schema<ReportResult> SCHEMA = Schema.of(ReportResult.class);
  static final EnumField<ReportResult, RiskStatus> STATUS =
      SCHEMA.getEnumField("status", RiskStatus.class);
  static final BooleanField<ReportResult> OPEN = SCHEMA.getBooleanField("open");
  static final BooleanField<ReportResult> UNRECONCILED = SCHEMA.getBooleanField("unreconciled");
}
