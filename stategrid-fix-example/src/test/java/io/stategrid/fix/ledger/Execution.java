package io.stategrid.fix.ledger;

/**
 * An entry of the venue's ledger.
 *
 * @param type the ExecType: F for a trade, G for a correction, H for a bust
 * @param amended the trade or correction that this one replaces, or null
 * @param clientId the order's ClOrdID at {@code timeMs}
 * @param quantity the LastQty
 */
record Execution(
    String type,
    String id,
    Execution amended,
    Terms terms,
    String clientId,
    long timeMs,
    long quantity,
    long price) {
  /**
   * What a trade shares with its amendments.
   *
   * @param legType the MultiLegReportingType, or null
   */
  record Terms(int orderIndex, String tradeDate, long instrument, int side, String legType) {}

  static final String LEG = "2";
  static final String SUMMARY = "3";

  /** Returns by how much this entry changes the traded quantity. */
  long getQuantityChange() {
    return (type.equals("H") ? 0 : quantity) - (amended == null ? 0 : amended.quantity);
  }

  long getTradeTimeMs() {
    return amended == null ? timeMs : amended.getTradeTimeMs();
  }
}
