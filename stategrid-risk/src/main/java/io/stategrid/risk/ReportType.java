package io.stategrid.risk;

/** What a venue's report says about an order. */
public enum ReportType {
  /** A replacement, a restatement, the order's end, or its entry in a statement. */
  STATUS,
  /** An acknowledgement, a pending report or a status reply. It lowers no reservation. */
  DELAYED_STATUS,
  TRADE,
  /** Cancels the trade in {@link OrderReport#referenceId}. */
  BUST,
  /** Replaces the quantity of the trade in {@link OrderReport#referenceId}. */
  CORRECTION,
  /** One transmission of the order was refused. Another may have been accepted. */
  REJECTION
}
