package io.stategrid.fix;

import java.lang.System.Logger.Level;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The session's unanswered OrderStatusRequests. Each order has at most one. */
final class StatusRequests {
  private static final System.Logger LOGGER = System.getLogger(StatusRequests.class.getName());
  private static final int RETRY_POLL_COUNT = 5;

  /** Bounds the requests after a reset, which would otherwise delay the day's first reports. */
  private static final int MAX_RESET_REQUEST_COUNT = 32;

  private static final class Request {
    final TrackedOrder order;

    /** The reply has a higher MsgSeqNum than this. */
    volatile int lastReceivedNumber;

    volatile boolean isSent;
    int pollCount;

    Request(TrackedOrder order) {
      this.order = order;
    }
  }

  private final RiskClient risk;
  private final FixSession session;
  private final ReceivedNumbers received;
  private final ClosedOrderLog closedOrders;

  /** By OrdStatusReqID. */
  private final Map<String, Request> requests = new ConcurrentHashMap<>();

  /** Those of {@link #requests} without whose reply a position may be wrong. */
  private final Map<String, Request> requiredRequests = new ConcurrentHashMap<>();

  /** Used only by the thread that processes the venue's messages. */
  private final Deque<ClosedOrderLog.Entry> dueEntries = new ArrayDeque<>();

  private boolean isCheckingReset;

  /** The books of {@link #dueEntries}, which has each book's entries in one run. */
  private final Set<Long> dueBooks = ConcurrentHashMap.newKeySet();

  StatusRequests(
      RiskClient risk, FixSession session, ReceivedNumbers received, ClosedOrderLog closedOrders) {
    this.risk = risk;
    this.session = session;
    this.received = received;
    this.closedOrders = closedOrders;
  }

  void requestStatus(TrackedOrder order) {
    Request request = new Request(order);
    if (requests.putIfAbsent(order.getStatusRequestId(), request) == null) {
      sendRequest(request);
    }
  }

  /** The order's book gets no new order until the reply. */
  void requireStatus(TrackedOrder order) {
    requestStatus(order);
    Request request = requests.get(order.getStatusRequestId());
    if (request != null) {
      requiredRequests.put(order.getStatusRequestId(), request);
    }
  }

  /** Works as {@link #requireStatus}, but leaves the request to {@link #pollRequests}. */
  void requireStatusLater(TrackedOrder order) {
    requiredRequests.put(
        order.getStatusRequestId(),
        requests.computeIfAbsent(order.getStatusRequestId(), _ -> new Request(order)));
  }

  /** Adds an order that no report has closed to the check after a reset. */
  void requireStatusAfterReset(TrackedOrder order) {
    closedOrders.addDueEntry(LocalDate.now(ZoneOffset.UTC), order.book, order.key);
    requireStatusLater(order);
  }

  boolean isAwaitingStatus(long book) {
    return dueBooks.contains(book)
        || requiredRequests.values().stream().anyMatch(request -> request.order.book == book);
  }

  /** Returns whether a stored request is still unanswered, and then counts its transmission. */
  boolean approveResend(String requestId) {
    Request request = requests.get(requestId);
    if (request != null) {
      request.order.requestCount.incrementAndGet();
    }
    return request != null;
  }

  /** Returns the order of the request that a reply or a reject names, or null. */
  @Nullable TrackedOrder findOrder(
      @Nullable String requestId, @Nullable String clientOrderId, @Nullable Long book) {
    Request request = requestId == null ? null : requests.get(requestId);
    if (request != null || clientOrderId == null) {
      return request == null ? null : request.order;
    }
    request =
        book == null
            ? null
            : requests.get(OrderKey.ofClientId(clientOrderId).formatRequestId(book));
    if (request != null && clientOrderId.equals(request.order.getRequestedId())) {
      return request.order;
    }
    return requests.values().stream()
        .map(other -> other.order)
        .filter(order -> clientOrderId.equals(order.getRequestedId()))
        .findAny()
        .orElse(null);
  }

  /**
   * Allows a further request for the order. Its book waits until {@link #releaseBook}. Returns
   * whether a request was unanswered.
   */
  boolean removeRequest(TrackedOrder order) {
    return requests.remove(order.getStatusRequestId()) != null;
  }

  /** Ends the wait for a request that was removed, unless another is required in its place. */
  void releaseBook(TrackedOrder order) {
    String id = order.getStatusRequestId();
    Request request = requiredRequests.get(id);
    if (request != null
        && requests.get(id) != request
        && requiredRequests.remove(id, request)
        && isCheckingReset) {
      closedOrders.markChecked(order.book, order.key);
    }
    requestDueEntries();
  }

  /** A rejected request is sent again by {@link #pollRequests}. */
  void markRejected(TrackedOrder order) {
    Request request = requests.get(order.getStatusRequestId());
    if (request != null) {
      request.isSent = false;
    }
  }

  /** Repeats each request whose reply may be among the skipped numbers below {@code newNumber}. */
  void repeatRequests(int newNumber) {
    for (Request request : requests.values()) {
      if (request.lastReceivedNumber < newNumber - 1) {
        sendRequest(request);
      }
    }
  }

  /** Starts or resumes asking for the orders that were closed before a reset or a gap fill. */
  void checkClosedOrders() {
    Map<Long, List<ClosedOrderLog.Entry>> entriesByBook =
        closedOrders.readDueEntries().stream()
            .collect(Collectors.groupingBy(ClosedOrderLog.Entry::book));
    dueEntries.clear();
    // A book waits only for its own orders, so the smallest come first.
    entriesByBook.values().stream()
        .sorted(Comparator.comparingInt(List::size))
        .forEach(dueEntries::addAll);
    dueBooks.addAll(entriesByBook.keySet());
    dueBooks.retainAll(entriesByBook.keySet());
    isCheckingReset |= !dueEntries.isEmpty();
    requestDueEntries();
  }

  /** Asks for every listed closed order. */
  void recheckClosedOrders() {
    closedOrders.addGap();
    checkClosedOrders();
  }

  /** Repeats the requests that were rejected or not stored, and unanswered required ones. */
  void pollRequests() {
    if (!session.isLoggedOn() || received.getLastNumber() >= session.getExpectedNumber()) {
      return;
    }
    requests.forEach((id, request) -> {
      if ((!request.isSent || requiredRequests.containsKey(id))
          && ++request.pollCount >= RETRY_POLL_COUNT) {
        LOGGER.log(
            Level.WARNING,
            "requesting the status of order="
                + id
                + " again"
                + (requiredRequests.containsKey(id) ? "; new orders wait for the reply" : ""));
        sendRequest(request);
      }
    });
  }

  private void requestDueEntries() {
    while (!dueEntries.isEmpty() && requiredRequests.size() < MAX_RESET_REQUEST_COUNT) {
      ClosedOrderLog.Entry entry = dueEntries.getFirst();
      TrackedOrder order = risk.retryCall(() -> risk.findClosedOrder(entry.key(), entry.book()));
      if (order != null) {
        requireStatus(order);
      }
      dueEntries.removeFirst();
      if (dueEntries.isEmpty() || dueEntries.getFirst().book() != entry.book()) {
        dueBooks.remove(entry.book());
      }
    }
    if (isCheckingReset && dueEntries.isEmpty() && requiredRequests.isEmpty()) {
      isCheckingReset = false;
      closedOrders.removeDueEntries();
    }
  }

  private void sendRequest(Request request) {
    request.pollCount = 0;
    request.order.requestCount.incrementAndGet();
    request.order.requestedClientIds.add(request.order.getRequestedId());
    request.lastReceivedNumber = received.getLastNumber();
    request.isSent = session.sendMessage(FixMessages.createStatusRequest(request.order));
  }
}
