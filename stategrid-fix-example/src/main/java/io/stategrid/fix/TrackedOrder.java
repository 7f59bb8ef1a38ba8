package io.stategrid.fix;

import io.stategrid.risk.OrderState;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An order that the gateway knows, and how far it has been sent. */
final class TrackedOrder {
  /** How far an order has been sent. */
  enum Stage {
    /** It is not in the session's message store. */
    RESERVING,
    /** It was stored while the session was logged out, and has never been transmitted. */
    STORED,
    /**
     * It is gap-filled in the store, and is sent anew once the venue's earlier reports are booked.
     */
    DEFERRED,
    /** The venue may have it. */
    SENT
  }

  final OrderKey key;
  final long book;

  /** Whether this session placed the order, so that no other has its ClOrdID. */
  final boolean isOwn;

  volatile long instrument;
  volatile boolean isBuy;
  volatile Stage stage;

  /** The ClOrdID after the last replacement, or null if the order's reports have none. */
  volatile @Nullable String clientOrderId;

  /**
   * The key that {@link #clientOrderId} has in the grid: {@link #key}, an alias, or null if it is
   * unknown.
   */
  volatile @Nullable OrderKey currentKey;

  /** As in {@link OrderState#venueOrderId}. */
  volatile long venueOrderId;

  /** The fixed-point Price of the order or of its last report, or 0 if it is unknown. */
  volatile long limitPrice;

  /** The OrderID that its pending status request names beside the ClOrdID, or null. */
  volatile @Nullable String requestedOrderId;

  /** The MsgSeqNum of the order in the message store, or 0 if it is unknown. */
  volatile int sequenceNumber;

  /** Whether the venue may have two copies, so that it can reject one while the other works. */
  volatile boolean isResent;

  /** The order, if the venue has requested it again and received a gap fill in its place. */
  volatile @Nullable Order withheldOrder;

  /** How many status requests this process has transmitted for the order. */
  final AtomicInteger requestCount = new AtomicInteger();

  /** The ClOrdID of each of those requests that has had no reply. */
  final Queue<String> requestedClientIds = new ConcurrentLinkedQueue<>();

  /** An upper bound for the outstanding replies to requests from before the order was sent anew. */
  final AtomicInteger staleReplyCount = new AtomicInteger();

  /** Whether the booked quantity differed from the CumQty after the previous report. */
  volatile boolean isUnreconciled;

  /**
   * Whether the venue has reported an end of the order that is not confirmed, such as a rejection.
   * That explains a status reply that denies the order.
   */
  volatile boolean isEndReported;

  TrackedOrder(
      OrderKey key, long book, long instrument, boolean isBuy, boolean isOwn, Stage stage) {
    this.key = key;
    this.book = book;
    this.instrument = instrument;
    this.isBuy = isBuy;
    this.isOwn = isOwn;
    this.stage = stage;
    clientOrderId = key.isClientId() ? key.id() : null;
    currentKey = key;
  }

  static TrackedOrder ofState(OrderKey key, long book, OrderState state) {
    TrackedOrder order =
        new TrackedOrder(
            key, book, state.instrument(), state.side() > 0, state.reserved(), Stage.SENT);
    order.venueOrderId = state.venueOrderId();
    order.limitPrice = state.limitPrice();
    String clientOrderId = state.clientOrderId();
    if (!clientOrderId.isEmpty()) {
      order.clientOrderId = clientOrderId;
      order.currentKey = key.isQualifiedKeyOf(clientOrderId) ? key : null;
    }
    return order;
  }

  /** Returns whether a replacement has changed the ClOrdID. */
  boolean isRenamed() {
    String id = clientOrderId;
    return id != null && !id.equals(key.id()) && !key.isQualifiedKeyOf(id);
  }

  /** Returns the OrdStatusReqID of a status request. */
  String getStatusRequestId() {
    return key.formatRequestId(book);
  }

  /** Returns the ClOrdID of a status request. FIX requires one, so the OrderID may stand in. */
  String getRequestedId() {
    String id = clientOrderId;
    return id != null ? id : key.getReportedId();
  }
}
