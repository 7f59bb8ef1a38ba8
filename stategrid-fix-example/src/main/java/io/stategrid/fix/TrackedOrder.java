package io.stategrid.fix;

/** An order that the gateway knows, and how far it has been sent. */
final class TrackedOrder {
  /** How far an order has been sent. */
  enum Stage {
    /** It is not in the session's message store. */
    RESERVING,
    /** It was stored while the session was logged out, and has never been transmitted. */
    STORED,
    /** The venue may have it. */
    SENT
  }

  final OrderKey key;
  final long book;
  final long instrument;
  final boolean isBuy;
  volatile Stage stage;

  /** The MsgSeqNum of a {@link Stage#STORED} order. */
  volatile int sequenceNumber;

  /** Whether a status request of this logon is unanswered. */
  volatile boolean isStatusRequested;

  /** Whether the venue may have two copies, so that it can reject one while the other works. */
  volatile boolean isResent;

  /** Whether the booked quantity differed from the CumQty after the previous report. */
  volatile boolean isUnreconciled;

  /**
   * Whether the venue has sent a rejection, which explains a status reply that denies the order.
   */
  volatile boolean hasRejection;

  TrackedOrder(OrderKey key, long book, long instrument, boolean isBuy, Stage stage) {
    this.key = key;
    this.book = book;
    this.instrument = instrument;
    this.isBuy = isBuy;
    this.stage = stage;
  }
}
