package io.stategrid.fix;

import io.stategrid.risk.ReportType;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.field.ExecRefID;
import quickfix.field.TradeReportRefID;
import quickfix.field.TradeReportTransType;
import quickfix.field.TradeReportType;

/** Combines the three optional fields that state what a TradeCaptureReport does to its trade. */
final class TradeReportTypes {
  // The values of TradeReportTransType.
  private static final int NEW = 0;
  private static final int CANCEL = 1;
  private static final int REPLACE = 2;
  private static final int REVERSE = 4;

  private static final int LOCKED_IN_TRADE_BREAK = 7;

  private TradeReportTypes() {}

  /**
   * A field that states a new trade yields to one that states an amendment: the report of a bust is
   * itself new, and a canceled report may keep the ExecType of its trade.
   *
   * @param executionType what its ExecType states, or null if it has none
   * @throws IllegalArgumentException if the fields state no definite trade, bust or correction
   */
  static ReportType getType(FixFields report, @Nullable ReportType executionType) {
    Set<ReportType> types = EnumSet.noneOf(ReportType.class);
    if (executionType != null) {
      types.add(executionType);
    }
    if (report.hasTag(TradeReportTransType.FIELD)) {
      types.add(convertTransactionType(report.getInt(TradeReportTransType.FIELD)));
    }
    boolean isStatedTrade = types.remove(ReportType.TRADE);
    int reportType =
        report.hasTag(TradeReportType.FIELD)
            ? report.getInt(TradeReportType.FIELD)
            : TradeReportType.SUBMIT;
    switch (reportType) {
      case TradeReportType.SUBMIT, TradeReportType.ACCEPT -> {}
      case TradeReportType.NO_WAS -> types.add(ReportType.CORRECTION);
      case TradeReportType.TRADE_REPORT_CANCEL, LOCKED_IN_TRADE_BREAK -> types.add(ReportType.BUST);
      default ->
          throw new IllegalArgumentException(
              "TradeReportType=" + reportType + " is no trade, bust or correction");
    }
    if (types.size() > 1) {
      throw new IllegalArgumentException(
          "ExecType, TradeReportTransType and TradeReportType state types=" + types);
    }
    if (types.isEmpty()
        && !isStatedTrade
        && (report.hasTag(TradeReportRefID.FIELD) || report.hasTag(ExecRefID.FIELD))) {
      throw new IllegalArgumentException(
          "a report that names an earlier one needs ExecType or TradeReportTransType");
    }
    return types.isEmpty() ? ReportType.TRADE : types.iterator().next();
  }

  /** A reversal may have the opposite side of its trade. */
  static boolean isReversal(FixFields report) {
    return report.hasTag(TradeReportTransType.FIELD)
        && report.getInt(TradeReportTransType.FIELD) == REVERSE;
  }

  private static ReportType convertTransactionType(int value) {
    return switch (value) {
      case NEW -> ReportType.TRADE;
      case CANCEL, REVERSE -> ReportType.BUST;
      case REPLACE -> ReportType.CORRECTION;
      default ->
          throw new IllegalArgumentException(
              "TradeReportTransType=" + value + " is no trade, bust or correction");
    };
  }
}
