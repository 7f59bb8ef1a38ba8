package io.stategrid.fix;

import io.stategrid.risk.OrderIds;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.OrderState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.field.MassStatusReqID;

/**
 * The session's open orders by their ids. It is a cache of the grid, from which a book's orders are
 * loaded after each statement.
 */
final class OrderIndex {
  /**
   * Held from the choice of a row key until its report is submitted. It keeps the pipeline empty.
   */
  final Object bookingLock = new Object();

  private final String sessionName;
  private final Map<Long, Map<String, TrackedOrder>> ordersByBook = new HashMap<>();
  private final Map<Long, TrackedOrder> ordersByVenueId = new HashMap<>();
  private final Map<String, TrackedOrder> ordersByClientId = new HashMap<>();

  /**
   * The orders that have ended during the running statement, which may still list them, by the
   * digest of each of their ids.
   */
  private final Map<Long, List<TrackedOrder>> endedOrders = new HashMap<>();

  /** The orders of {@link #putAbsentOrder} that no report has changed since. */
  private final Set<TrackedOrder> restoredOrders = new HashSet<>();

  private final Set<String> endedKeys = new HashSet<>();
  private final Set<String> rejectedClientIds = new HashSet<>();
  private boolean isStatementRunning;

  OrderIndex(String sessionName) {
    this.sessionName = sessionName;
  }

  /** Describes an order of this gateway, without adding it. */
  TrackedOrder createOrder(Order order) {
    return new TrackedOrder(
        order.book(),
        OrderIds.formatId(sessionName, order.clientOrderId()),
        order.instrument(),
        order.quantity() > 0,
        0,
        order.clientOrderId(),
        order.price(),
        Math.abs(order.quantity()),
        false);
  }

  /**
   * Describes the order of a report that matches no open order, without adding it. Its row key is
   * neither an open order's nor in {@code usedKeys}. A statement's entry also avoids the keys of
   * orders that have just ended, because the grid takes their rows for newer than the entry.
   */
  synchronized TrackedOrder createOrder(VenueReport report, long book, Set<String> usedKeys) {
    boolean isListed = report.fields().hasTag(MassStatusReqID.FIELD);
    String firstId =
        report.findOriginalId() != null ? report.findOriginalId() : report.findClientId();
    if (firstId == null && report.findOrderId() == null) {
      throw new IllegalArgumentException("both ClOrdID and OrderID are missing");
    }
    String rowKey =
        OrderIds.selectId(
            sessionName,
            firstId,
            report.findOrderId(),
            key ->
                getOrders(book).containsKey(key)
                    || usedKeys.contains(key)
                    || (isListed && endedKeys.contains(key)));
    return new TrackedOrder(
        book,
        rowKey,
        report.getInstrument(),
        report.isBuy(),
        report.getVenueOrderId(),
        report.findCurrentClientId(),
        report.getOrderPrice(),
        0,
        report.isSummary());
  }

  /** Returns the open order that has the report's OrderID, or else one of its ClOrdIDs; or null. */
  synchronized @Nullable TrackedOrder findOrder(VenueReport report) {
    TrackedOrder order = ordersByVenueId.get(report.getVenueOrderId());
    order = order != null ? order : findOrder(report.findClientId());
    return order != null ? order : findOrder(report.findOriginalId());
  }

  synchronized @Nullable TrackedOrder findOrder(@Nullable String clientOrderId) {
    return ordersByClientId.get(clientOrderId);
  }

  synchronized @Nullable String findClientId(long book, String rowKey) {
    TrackedOrder order = getOrders(book).get(rowKey);
    return order == null ? null : order.clientOrderId();
  }

  synchronized int countOrders(long book) {
    return getOrders(book).size();
  }

  synchronized boolean isOpen(TrackedOrder order) {
    return getOrders(order.book()).containsKey(order.rowKey());
  }

  synchronized void putOrder(TrackedOrder order) {
    removeOrder(order);
    getOrders(order.book()).put(order.rowKey(), order);
    if (order.venueOrderId() != 0) {
      ordersByVenueId.put(order.venueOrderId(), order);
    }
    if (order.clientOrderId() != null) {
      ordersByClientId.put(order.clientOrderId(), order);
    }
  }

  /**
   * Removes an order whose row is closed.
   *
   * @param isEndReported false if an order that was not open may have ended long ago
   */
  synchronized void endOrder(TrackedOrder order, boolean isEndReported) {
    if (isStatementRunning) {
      endedKeys.add(order.rowKey());
      if (isEndReported || isOpen(order)) {
        streamIds(order.venueOrderId(), order.clientOrderId())
            .forEach(id -> endedOrders.computeIfAbsent(id, _ -> new ArrayList<>()).add(order));
      }
    }
    removeOrder(order);
  }

  /** Removes an order that the grid has not left open, unless a later report has changed it. */
  synchronized void endUnchangedOrder(TrackedOrder order, boolean isEndReported) {
    if (order.equals(getOrders(order.book()).get(order.rowKey()))) {
      if (!isEndReported) {
        removeOrder(order);
      }
      endOrder(order, isEndReported);
    }
  }

  /** Adds an order that the grid has left open, unless a later report has added its row. */
  synchronized void putAbsentOrder(TrackedOrder order) {
    if (!isOpen(order)) {
      putOrder(order);
      restoredOrders.add(order);
    }
  }

  /** Undoes a {@link #putAbsentOrder} that followed the submission of the row's closing report. */
  synchronized void endRestoredOrder(TrackedOrder order) {
    TrackedOrder stored = getOrders(order.book()).get(order.rowKey());
    if (stored != null && restoredOrders.contains(stored)) {
      endOrder(stored, true);
    }
  }

  synchronized void setStatementRunning(boolean isRunning) {
    isStatementRunning = isRunning;
    endedOrders.clear();
    endedKeys.clear();
    rejectedClientIds.clear();
  }

  synchronized void recordRejection(@Nullable String clientOrderId) {
    if (isStatementRunning && clientOrderId != null) {
      rejectedClientIds.add(clientOrderId);
    }
  }

  synchronized boolean wasRejectedDuringStatement(@Nullable String clientOrderId) {
    return rejectedClientIds.contains(clientOrderId);
  }

  /** Returns the order of a statement's entry, if it is open or has just ended; or null. */
  synchronized @Nullable TrackedOrder findListedOrder(VenueReport entry) {
    Stream<TrackedOrder> endedCandidates =
        streamIds(entry.getVenueOrderId(), entry.findClientId())
            .flatMap(id -> endedOrders.getOrDefault(id, List.of()).stream());
    return Stream.concat(Stream.ofNullable(findOrder(entry)), endedCandidates)
        .filter(entry::matchesOrder)
        .findFirst()
        .orElse(null);
  }

  /** Lets a listed order take its ids from any order that has ended unseen, in any book. */
  synchronized void preferOrders(long book, Set<String> listedKeys) {
    for (String rowKey : listedKeys) {
      TrackedOrder order = getOrders(book).get(rowKey);
      if (order != null) {
        putOrder(order);
      }
    }
  }

  private static Stream<Long> streamIds(long venueOrderId, @Nullable String clientOrderId) {
    return Stream.of(
            venueOrderId, clientOrderId == null ? 0L : OrderReport.computeDigest(clientOrderId))
        .filter(id -> id != 0);
  }

  private void removeOrder(TrackedOrder order) {
    TrackedOrder stored = getOrders(order.book()).remove(order.rowKey());
    if (stored != null) {
      restoredOrders.remove(stored);
      ordersByVenueId.remove(stored.venueOrderId(), stored);
      ordersByClientId.remove(stored.clientOrderId(), stored);
    }
  }

  /** Replaces a book's orders with the grid's {@code states}, which are by row key. */
  synchronized void replaceOrders(long book, Map<String, OrderState> states) {
    List.copyOf(getOrders(book).values()).forEach(this::removeOrder);
    String prefix = sessionName + "/";
    states.forEach((rowKey, state) -> {
      String firstId = rowKey.startsWith(prefix) ? rowKey.substring(prefix.length()) : null;
      putOrder(
          new TrackedOrder(
              book,
              rowKey,
              state.instrument(),
              state.side() > 0,
              state.venueOrderId(),
              state.clientOrderId().isEmpty() ? firstId : state.clientOrderId(),
              state.price(),
              state.cumulativeQuantity() + state.leavesQuantity(),
              false));
    });
  }

  private Map<String, TrackedOrder> getOrders(long book) {
    return ordersByBook.computeIfAbsent(book, _ -> new HashMap<>());
  }
}
