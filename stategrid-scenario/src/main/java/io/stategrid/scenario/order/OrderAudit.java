package io.stategrid.scenario.order;

import io.stategrid.scenario.history.CheckResult;
import io.stategrid.scenario.history.ExposureBounds;
import io.stategrid.scenario.history.History;
import io.stategrid.scenario.history.ViolationKind;
import io.stategrid.scenario.history.Violations;
import io.stategrid.scenario.order.OperatorLog.Entry;
import io.stategrid.scenario.order.OperatorLog.Kind;
import io.stategrid.scenario.order.VenueJournal.Field;
import io.stategrid.scenario.order.VenueJournal.State;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.LimitPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks the accepted orders of a machine against the halts and the limits. It uses the venue's
 * journals and the results of marks and fills, and none of the grid's totals of orders.
 */
public final class OrderAudit {
  /** {@code endNs} is the time of its fill or cancellation. */
  private record Order(
      String id, int book, int side, long amount, long startNs, long decisionNs, long endNs) {}

  private record Window(int side, int firstInterval, int lastInterval) {}

  /** An order is checked with sums of up to this age. */
  private static final long MARK_AGE_NS = 2_000_000_000;

  private static final int MAX_CACHED_WINDOW_COUNT = 64;

  private final DataSet dataSet;
  private final List<Order> orders = new ArrayList<>();
  private final List<Entry> halts;
  private final List<Entry> resumptions;
  private final List<Entry> leaks;

  /** Reads the files in {@code directory}. Their workers must have ended. */
  public OrderAudit(DataSet dataSet, Path directory) {
    this.dataSet = dataSet;
    OperatorLog log = new OperatorLog(directory);
    halts = log.readEntries(Kind.HALTED);
    resumptions = log.readEntries(Kind.RESUMING);
    leaks = log.readEntries(Kind.LEAKED);
    if (Files.exists(directory)) {
      VenueJournal.openAll(directory).forEach(this::addOrders);
    }
    orders.sort(Comparator.comparingLong(Order::decisionNs));
  }

  /**
   * Returns {@code result} with the violations of the orders.
   *
   * @param histories those of all callers of the run; empty if other machines have some
   */
  public CheckResult checkOrders(CheckResult result, List<History> histories, long maxStalenessNs) {
    if (orders.isEmpty() && leaks.isEmpty()) {
      return result;
    }
    Violations violations = result.violations();
    for (Entry leak : leaks) {
      violations.add(
          ViolationKind.CAPACITY_LEAKED,
          () ->
              "book %d holds amount=%d without a working order".formatted(leak.id(), leak.value()));
    }
    halts.forEach(halt -> checkHalt(halt, maxStalenessNs, violations));
    boolean hasExposures =
        !histories.isEmpty()
            && histories.stream().allMatch(history -> history.isComplete() && !history.isSampled());
    if (hasExposures && !orders.isEmpty()) {
      checkLimits(histories, violations);
    }
    String note =
        String.format(
            Locale.ROOT,
            "%,d accepted orders were checked against %d halts%s",
            orders.size(),
            halts.size(),
            hasExposures ? " and their limits" : ", but their limits need every whole history");
    return new CheckResult(
        violations,
        result.coverage(),
        result.clockErrorNs(),
        Stream.concat(result.notes().stream(), Stream.of(note)).toList());
  }

  private void addOrders(VenueJournal journal) {
    for (int index = 0; index < journal.getOrderCount(); index++) {
      State state = journal.getState(index);
      if (state != State.UNSENT) {
        long quantity = journal.getField(index, Field.QUANTITY);
        orders.add(
            new Order(
                journal.formatOrderId(index),
                dataSet.getBook((int) journal.getField(index, Field.POSITION)),
                Long.signum(quantity),
                Math.abs(quantity) * journal.getField(index, Field.PRICE),
                journal.getField(index, Field.START_NS),
                journal.getField(index, Field.DECISION_NS),
                state == State.WORKING ? Long.MAX_VALUE : journal.getField(index, Field.END_NS)));
      }
    }
  }

  private void checkHalt(Entry halt, long maxStalenessNs, Violations violations) {
    long resumptionNs =
        resumptions.stream()
            .filter(resumption -> resumption.id() == halt.id())
            .mapToLong(Entry::value)
            .min()
            .orElse(Long.MAX_VALUE);
    for (Order order : orders) {
      long delayNs = order.startNs() - halt.value();
      if (delayNs > maxStalenessNs && order.decisionNs() < resumptionNs) {
        violations.add(
            ViolationKind.LIMIT_EXCEEDED,
            () -> "order %s was accepted %d us into a halt".formatted(order.id(), delayNs / 1000));
      }
    }
  }

  /**
   * At each decision, the working orders of that side at their own prices must fit each limit with
   * the most favorable exposure that each book had since {@link #MARK_AGE_NS} before the check.
   */
  private void checkLimits(List<History> histories, Violations violations) {
    ExposureBounds bounds =
        new ExposureBounds(
            dataSet,
            histories,
            orders.getFirst().startNs() - MARK_AGE_NS,
            orders.getLast().decisionNs(),
            LimitPlan.PRICE_RANGE,
            LimitPlan.MAX_PRICE);
    long[] limits = listLimits();
    long[][] workingAmounts = new long[2][limits.length];
    Map<Window, long[]> exposuresByWindow = new HashMap<>();
    PriorityQueue<Order> working = new PriorityQueue<>(Comparator.comparingLong(Order::endNs));
    for (Order order : orders) {
      while (!working.isEmpty() && working.element().endNs() <= order.decisionNs()) {
        Order ended = working.remove();
        addAmount(workingAmounts[ended.side() > 0 ? 1 : 0], ended.book(), -ended.amount());
      }
      working.add(order);
      long[] amounts = workingAmounts[order.side() > 0 ? 1 : 0];
      addAmount(amounts, order.book(), order.amount());
      if (exposuresByWindow.size() > MAX_CACHED_WINDOW_COUNT) {
        exposuresByWindow.clear();
      }
      long[] exposures =
          exposuresByWindow.computeIfAbsent(
              new Window(
                  order.side(),
                  bounds.getIntervalIndex(order.startNs() - MARK_AGE_NS),
                  bounds.getIntervalIndex(order.decisionNs())),
              window -> sumExposures(bounds, window, limits.length));
      int[] scopes = listScopes(order.book());
      for (int level = 0; level < scopes.length; level++) {
        long worstAmount = exposures[scopes[level]] + amounts[scopes[level]];
        long limit = limits[scopes[level]];
        if (worstAmount > limit) {
          String scope = List.of("book", "desk", "firm").get(level);
          violations.add(
              ViolationKind.LIMIT_EXCEEDED,
              () ->
                  "order %s in book %d took its %s to at least %d, above limit=%d"
                      .formatted(order.id(), order.book(), scope, worstAmount, limit));
          break;
        }
      }
    }
  }

  private long[] sumExposures(ExposureBounds bounds, Window window, int scopeCount) {
    long[] exposures = new long[scopeCount];
    for (int book = 0; book < dataSet.getBookCount(); book++) {
      addAmount(
          exposures,
          book,
          bounds.getMinimum(book, window.side(), window.firstInterval(), window.lastInterval()));
    }
    return exposures;
  }

  /** Scopes are numbered: the books, then the desks, then the firm. */
  private long[] listLimits() {
    LimitPlan plan = dataSet.getLimitPlan();
    return Stream.of(
            IntStream.range(0, dataSet.getBookCount()).mapToLong(plan::getBookLimit),
            IntStream.range(0, plan.getDeskCount()).mapToLong(plan::getDeskLimit),
            LongStream.of(plan.getFirmLimit()))
        .flatMapToLong(limits -> limits)
        .toArray();
  }

  private int[] listScopes(int book) {
    int bookCount = dataSet.getBookCount();
    return new int[] {
      book,
      bookCount + book / LimitPlan.BOOKS_PER_DESK,
      bookCount + dataSet.getLimitPlan().getDeskCount()
    };
  }

  private void addAmount(long[] amounts, int book, long amount) {
    for (int scope : listScopes(book)) {
      amounts[scope] += amount;
    }
  }
}
