package io.stategrid.fix.ledger;

/** An order as its venue knows it. Quantities are positive, and the price is fixed-point. */
final class LedgerOrder {
  int index;
  String orderId;

  /** Null for an order that was entered at the venue. */
  String clientId;

  long book;
  long instrument;

  /** 1 to buy, -1 to sell. */
  int side;

  long quantity;
  long price;
  long filledQuantity;
  boolean isGoodTillCancel;
  boolean isDoneForDay;
  boolean isSpread;

  /** The OrdStatus that ended the order, or null. */
  String finalStatus;

  long getLeavesQuantity() {
    return finalStatus == null ? quantity - filledQuantity : 0;
  }

  String getStatus() {
    if (finalStatus != null) {
      return finalStatus;
    }
    if (isDoneForDay) {
      return "3";
    }
    return filledQuantity == 0 ? "0" : "1";
  }
}
