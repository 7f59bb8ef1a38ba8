package io.stategrid.fix;

import io.stategrid.risk.OrderState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;
import quickfix.field.OrigClOrdID;

/**
 * Finds the order of a report. An order keeps the key of its first ClOrdID, and each later ClOrdID
 * is an alias. A ClOrdID that another order has had is {@linkplain OrderKey#qualifyKey qualified}
 * by the OrderID.
 */
final class OrderResolver {
  /**
   * @param order null if the report is the first of its order
   * @param key the key under which the report's own ids find the order
   * @param isAmbiguous whether the report may belong to another order with its ClOrdID
   * @param isKeyConflict whether another order has {@code key}, and no OrderID can qualify it
   */
  record Resolution(
      @Nullable TrackedOrder order, OrderKey key, boolean isAmbiguous, boolean isKeyConflict) {
    Resolution(@Nullable TrackedOrder order, OrderKey key, boolean isAmbiguous) {
      this(order, key, isAmbiguous, false);
    }
  }

  private final RiskClient risk;
  private final SessionBooks books;
  private final OrderTracker orders;

  OrderResolver(RiskClient risk, SessionBooks books, OrderTracker orders) {
    this.risk = risk;
    this.books = books;
    this.orders = orders;
  }

  /**
   * @param requestedOrder the order of the status request that the report answers, or null
   */
  Resolution resolveOrder(VenueReport report, @Nullable TrackedOrder requestedOrder) {
    if (requestedOrder != null
        && (report.isOrderDenied()
            || hasUniqueIds(requestedOrder)
            || !report.hasOtherTerms(requestedOrder))
        && (report.isOrderDenied()
            || requestedOrder.clientOrderId == null
            || isReplyFor(report, requestedOrder))) {
      TrackedOrder order = orders.findOrder(requestedOrder.key, requestedOrder.book);
      order = order == null ? requestedOrder : order;
      return report.isOrderDenied() || order.clientOrderId == null
          ? new Resolution(order, order.key, false)
          : resolveKnownOrder(report, order);
    }
    OrderKey key = report.getOrderKey();
    TrackedOrder openOrder = findOpenOrder(report, key);
    boolean isOpenOrder = openOrder != null && isOrderOf(report, openOrder);
    if (openOrder != null && isOpenOrder && !isOtherBook(report, openOrder.book)) {
      return resolveKnownOrder(report, openOrder);
    }
    String originalId = report.fields().findValue(OrigClOrdID.FIELD);
    OrderKey originalKey = originalId == null ? null : OrderKey.ofClientId(originalId);
    TrackedOrder original = originalKey == null ? null : findOpenOrder(report, originalKey);
    if (!isOpenOrder && original != null && isOrderOf(report, original)) {
      return resolveAlias(report, original);
    }
    if (!isOpenOrder && originalKey != null && report.isCurrentReplacement()) {
      // Its new ids may also be those of a closed order.
      original = findRenumberedOrder(report, originalKey, List.of());
      if (original != null) {
        if (report.hasOtherOrderId(original)
            && canReplaceClosedOrder(report, originalKey, original.book)) {
          throw new IllegalArgumentException(
              "an open order has the OrigClOrdID, and a closed one also has the OrderID");
        }
        return resolveAlias(report, original);
      }
    }
    List<StoredState> candidates = new ArrayList<>();
    Resolution resolution = findSameOrder(report, key, candidates);
    if (resolution != null) {
      return resolution;
    }
    if (openOrder != null && isOpenOrder) {
      return resolveKnownOrder(report, openOrder);
    }
    if (originalKey != null) {
      List<StoredState> originals = new ArrayList<>();
      resolution = findSameOrder(report, originalKey, originals);
      original =
          resolution != null
              ? resolution.order()
              : findRenumberedOrder(report, originalKey, originals);
      // An acknowledgement with a new OrderID starts an order. Its original ends separately.
      boolean isNewOrder = resolution == null && report.isFirstReport() && !report.isExecution();
      if (original != null
          && !(isNewOrder
              && report.hasOtherOrderId(original)
              && !key.id().equals(original.clientOrderId))) {
        // With another OrderID, this may also be the end of an order that was never reported.
        boolean isAmbiguous = resolution == null && report.isOrderEnded();
        original.isEndReported |= isAmbiguous;
        return new Resolution(original, resolveAlias(report, original).key(), isAmbiguous);
      }
    }
    return resolveOtherOrderId(report, candidates, openOrder != null);
  }

  private @Nullable TrackedOrder findOpenOrder(VenueReport report, OrderKey key) {
    TrackedOrder qualifiedOrder = orders.findOrder(report.qualifyKey(key));
    return qualifiedOrder != null ? qualifiedOrder : orders.findOrderByReportedKey(key);
  }

  /** An own order that was released without an OrderID leaves its ClOrdID free at the venue. */
  private boolean hasUniqueIds(TrackedOrder order) {
    return order.isOwn
        && (order.venueOrderId != 0 || orders.findOrder(order.key, order.book) != null);
  }

  /** The report's OrderID is not stored with its ClOrdID: it has changed, or the order is new. */
  private Resolution resolveOtherOrderId(
      VenueReport report, List<StoredState> candidates, boolean isKeyOpen) {
    boolean isAmbiguous = false;
    for (StoredState candidate : candidates) {
      StoredState stored = followAlias(candidate);
      if (stored == null || report.hasOtherTerms(getOrder(stored))) {
        continue;
      }
      if (!canStartOrder(report, stored)) {
        return new Resolution(getOrder(stored), candidate.key(), !report.isLeg());
      }
      isAmbiguous |= report.isResent();
    }
    boolean isKeyUsed = (isKeyOpen || !candidates.isEmpty()) && !report.isLeg();
    OrderKey key = report.getOrderKey();
    boolean isKeyConflict =
        isKeyUsed
            && key.isClientId()
            && report.getVenueOrderId() == 0
            && (isKeyOpen
                || candidates.stream().anyMatch(stored -> !isOtherBook(report, stored.book())));
    return new Resolution(
        null, isKeyUsed ? report.qualifyKey(key) : key, isAmbiguous, isKeyConflict);
  }

  /**
   * Searches the Account's book and then all others, and adds other orders to {@code candidates}.
   */
  private @Nullable Resolution findSameOrder(
      VenueReport report, OrderKey key, List<StoredState> candidates) {
    Long account = report.findBook();
    List<Long> otherBooks = new ArrayList<>(books.getBooks());
    otherBooks.sort(null);
    List<Long> firstBooks =
        account != null && otherBooks.remove(account) ? List.of(account) : List.of();
    for (List<Long> searchedBooks : List.of(firstBooks, otherBooks)) {
      for (StoredState candidate : findStates(searchedBooks, report, key)) {
        StoredState stored = followAlias(candidate);
        if (stored != null && isSameOrder(report, candidate, stored)) {
          return new Resolution(getOrder(stored), candidate.key(), false);
        }
        candidates.add(candidate);
      }
    }
    return null;
  }

  private boolean isSameOrder(VenueReport report, StoredState candidate, StoredState stored) {
    OrderState state = stored.state();
    long venueOrderId = report.getVenueOrderId();
    boolean isIdEqual =
        venueOrderId == candidate.state().venueOrderId() || venueOrderId == state.venueOrderId();
    boolean isCompatible = isIdEqual || hasOrderId(report, state.venueOrderId());
    boolean canResume =
        state.doneForDay()
            && state.bookedQuantity() == 0
            && !report.hasOtherTerms(getOrder(stored));
    // Only an own order's first ClOrdID is unique.
    boolean canReuseAlias = candidate.isAlias() && !stored.isOpen() && report.isFirstReport();
    if (state.reserved() && (canResume || !canReuseAlias)) {
      TrackedOrder order = getOrder(stored);
      boolean isOtherOrder =
          (report.isStatusReply() || (!state.acknowledged() && state.bookedQuantity() == 0))
              && !hasUniqueIds(order)
              && report.hasOtherTerms(order);
      return (isIdEqual && venueOrderId != 0) || (isOrderOf(report, order) && !isOtherOrder);
    }
    if (report.isStatusReply() && !stored.isOpen() && report.hasOtherTerms(getOrder(stored))) {
      // The venue has given both ids to a newer order.
      return false;
    }
    // Under its own key and in its own book, the report processor restarts an order.
    boolean isRenamed =
        !state.clientOrderId().isEmpty()
            && !state.clientOrderId().equals(report.fields().findValue(ClOrdID.FIELD));
    boolean isResumed =
        (state.doneForDay() || state.leavesQuantity() > 0)
            && !state.reserved()
            && isIdEqual
            && !isRenamed
            && !report.hasOtherTerms(getOrder(stored));
    boolean needsOwnKey =
        (candidate.isAlias() && !isResumed)
            || isOtherBook(report, stored.book())
            || (isRenamed && !stored.isOpen());
    // A closed order's newest report may be a bust on the day of the new order.
    int previousDay =
        stored.isOpen() || state.tradeDay() == 0
            ? Math.max(candidate.state().reportDay(), state.tradeDay())
            : state.tradeDay();
    boolean isLaterDay = report.findTradeDay() > previousDay;
    boolean isNewOrder =
        isLaterDay
            || !isIdEqual
            || (candidate.isAlias()
                && !stored.isOpen()
                && !state.doneForDay()
                && !report.isExecution());
    if (needsOwnKey && report.isFirstReport() && !report.isResent() && isNewOrder) {
      return false;
    }
    return isCompatible;
  }

  private static boolean canStartOrder(VenueReport report, StoredState stored) {
    if (report.isLeg()) {
      return false;
    }
    if (report.isFirstReport()) {
      return !report.isExecution() || !stored.isOpen() || stored.state().cumulativeQuantity() > 0;
    }
    return !report.isExecution() && !report.hasFills() && !stored.isOpen();
  }

  private Resolution resolveAlias(VenueReport report, TrackedOrder order) {
    OrderKey key = report.getOrderKey();
    String orderId = order.key.formatRowKey(risk.getSessionName());
    boolean isKeyUsed =
        findStates(List.of(order.book), report, key).stream()
            .anyMatch(stored ->
                !stored.key().equals(key)
                    || !(stored.key().equals(order.key)
                        || stored.state().aliasedOrderId().equals(orderId)));
    return new Resolution(order, isKeyUsed ? report.qualifyKey(key) : key, false);
  }

  /** Only the grid knows whether an earlier process had to qualify an alias. */
  private Resolution resolveKnownOrder(VenueReport report, TrackedOrder order) {
    OrderKey key = report.getOrderKey();
    if (!key.isClientId() || key.equals(order.key) || order.key.isQualifiedKeyOf(key.id())) {
      return new Resolution(order, order.key, false);
    }
    boolean isCurrentId = key.id().equals(order.clientOrderId);
    OrderKey currentKey = order.currentKey;
    if (isCurrentId && currentKey != null) {
      return new Resolution(order, currentKey, false);
    }
    Resolution resolution = resolveAlias(report, order);
    if (isCurrentId) {
      order.currentKey = resolution.key();
    }
    return resolution;
  }

  /** Finds the order in OrigClOrdID by its terms, because the report's OrderID may be new. */
  private @Nullable TrackedOrder findRenumberedOrder(
      VenueReport report, OrderKey originalKey, List<StoredState> candidates) {
    List<TrackedOrder> openOrders =
        orders.findOrdersByClientId(originalKey.id()).stream()
            .filter(order -> !report.hasOtherTerms(order))
            .toList();
    for (TrackedOrder order : openOrders) {
      if (order.venueOrderId == report.getVenueOrderId()) {
        return order;
      }
    }
    if (openOrders.size() > 1) {
      throw new IllegalArgumentException("several open orders have the OrigClOrdID");
    }
    if (!openOrders.isEmpty()) {
      return openOrders.getFirst();
    }
    return candidates.stream()
        .filter(candidate -> !isOtherBook(report, candidate.book()))
        .map(this::followAlias)
        .filter(Objects::nonNull)
        .map(this::getOrder)
        .filter(order -> !report.hasOtherTerms(order))
        .findFirst()
        .orElse(null);
  }

  /** An order that is done for day, or was closed on the report's day, can still be replaced. */
  private boolean canReplaceClosedOrder(VenueReport report, OrderKey originalKey, long book) {
    return findStates(List.of(book), report, originalKey).stream()
        .map(this::followAlias)
        .filter(Objects::nonNull)
        .filter(stored ->
            stored.state().doneForDay() || report.findTradeDay() <= stored.state().reportDay())
        .map(this::getOrder)
        .anyMatch(order ->
            order.venueOrderId == report.getVenueOrderId()
                && originalKey.id().equals(order.clientOrderId)
                && !report.hasOtherTerms(order));
  }

  private TrackedOrder getOrder(StoredState stored) {
    TrackedOrder order = orders.findOrder(stored.key(), stored.book());
    return order != null
        ? order
        : TrackedOrder.ofState(stored.key(), stored.book(), stored.state());
  }

  /** Returns null for an alias whose order has expired. */
  private @Nullable StoredState followAlias(StoredState stored) {
    if (!stored.isAlias()) {
      return stored;
    }
    OrderKey key = OrderKey.parseRowKey(risk.getSessionName(), stored.state().aliasedOrderId());
    return key == null
        ? null
        : risk.retryCall(() -> risk.findStates(List.of(stored.book()), List.of(key))).stream()
            .filter(target -> !target.isAlias())
            .findFirst()
            .orElse(null);
  }

  private List<StoredState> findStates(List<Long> searchedBooks, VenueReport report, OrderKey key) {
    OrderKey qualifiedKey = report.qualifyKey(key);
    List<OrderKey> keys = qualifiedKey.equals(key) ? List.of(key) : List.of(qualifiedKey, key);
    return risk.retryCall(() -> risk.findStates(searchedBooks, keys));
  }

  /** Without a stored OrderID, a reply with another ClOrdID may have a state of its own. */
  private boolean isReplyFor(VenueReport reply, TrackedOrder order) {
    String clientOrderId = reply.fields().findValue(ClOrdID.FIELD);
    boolean hasClientId = clientOrderId == null || clientOrderId.equals(order.clientOrderId);
    return order.venueOrderId != 0
        ? hasOrderId(reply, order.venueOrderId) && (hasClientId || order.requestedOrderId == null)
        : hasClientId
            || (orders.findOrder(order.key, order.book) == null
                && findStates(List.of(order.book), reply, reply.getOrderKey()).stream()
                    .map(stored -> stored.state().aliasedOrderId())
                    .allMatch(order.key.formatRowKey(risk.getSessionName())::equals));
  }

  private static boolean isOrderOf(VenueReport report, TrackedOrder order) {
    if (report.isLeg()
        || (order.venueOrderId != 0 && report.getVenueOrderId() == order.venueOrderId)) {
      return true;
    }
    // Without an OrderID to compare, an execution with other terms halts the order's book. So does
    // a later one, if the venue acknowledges an own order with the wrong Account.
    boolean hasOtherTerms =
        order.isOwn ? report.hasOtherInstrumentOrSide(order) : report.hasOtherTerms(order);
    return hasOrderId(report, order.venueOrderId) && (report.isExecution() || !hasOtherTerms);
  }

  private static boolean hasOrderId(VenueReport report, long venueOrderId) {
    long reportedId = report.getVenueOrderId();
    return reportedId == 0 || venueOrderId == 0 || reportedId == venueOrderId;
  }

  private static boolean isOtherBook(VenueReport report, long book) {
    Long account = report.findBook();
    return account != null && account != book;
  }
}
