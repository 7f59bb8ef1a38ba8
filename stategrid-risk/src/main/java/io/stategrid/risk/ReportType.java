package io.stategrid.risk;

/** What a venue's report says about an order. */
public enum ReportType {
  /** The order's current quantities, without a trade. */
  STATUS,
  /** The same, but possibly older than a report that has been applied. */
  DELAYED_STATUS,
  TRADE,
  /** Cancels the trade in {@link ReportArguments#referenceId}. */
  BUST,
  /** Replaces the quantity of the trade in {@link ReportArguments#referenceId}. */
  CORRECTION,
  /** One transmission of the order was refused. Another may have been accepted. */
  REJECTION
}
