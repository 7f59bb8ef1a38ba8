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
 * @param uncertain whether only a current status of the order can show that the report was rightly
 *     applied or dropped
 * @param reopened whether the report has opened a closed order again, which is wrong if it was late
 */
public record ReportResult(
    RiskStatus status, boolean open, boolean unreconciled, boolean uncertain, boolean reopened) {
  private static final Schema<ReportResult> SCHEMA = Schema.of(ReportResult.class);
  static final EnumField<ReportResult, RiskStatus> STATUS =
      SCHEMA.getEnumField("status", RiskStatus.class);
  static final BooleanField<ReportResult> OPEN = SCHEMA.getBooleanField("open");
  static final BooleanField<ReportResult> UNRECONCILED = SCHEMA.getBooleanField("unreconciled");
  static final BooleanField<ReportResult> UNCERTAIN = SCHEMA.getBooleanField("uncertain");
  static final BooleanField<ReportResult> REOPENED = SCHEMA.getBooleanField("reopened");
}
