package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.risk.Firm;
import io.stategrid.risk.InstrumentArguments;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Converts between the venue's Account and SecurityID, and the ids of the risk model. */
final class SessionNames {
  private static final Duration FIRST_MARK_TIMEOUT = Duration.ofMillis(500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private record Holding(long book, long instrument) {}

  private final Grid grid;
  private final RiskClient risk;
  private final Registry registry;
  private final Map<String, Long> instrumentsByText = new ConcurrentHashMap<>();
  private final Set<Holding> holdings = ConcurrentHashMap.newKeySet();

  SessionNames(Grid grid, RiskClient risk) {
    this.grid = grid;
    this.risk = risk;
    registry = new Registry(grid);
  }

  /** Waits for the grid. It throws an {@link IllegalArgumentException} for an unknown name. */
  long getBook(String account) {
    return risk.retryCall(() -> registry.getBookId(account));
  }

  /** Works as {@link #getBook}. A text keeps its meaning for as long as the gateway runs. */
  long getInstrument(String securityId) {
    Long id = instrumentsByText.get(securityId);
    if (id == null) {
      id = risk.retryCall(() -> registry.getInstrument(securityId).id());
      instrumentsByText.put(securityId, id);
    }
    return id;
  }

  /** Does not read the grid for the ids of a {@linkplain #prepareOrder prepared} order. */
  String formatId(long id) {
    return registry.formatId(id);
  }

  /**
   * Before a book's first order in a named instrument, makes it a holder and lets a publisher send
   * the price.
   *
   * @throws IllegalArgumentException if the venue's reports would name another instrument
   */
  void prepareOrder(Order order) {
    Holding holding = new Holding(order.book(), order.instrument());
    if (holdings.contains(holding)) {
      return;
    }
    var _ = registry.formatId(order.book());
    String securityId = registry.getInstrument(order.instrument()).name();
    if (instrumentsByText.computeIfAbsent(securityId, text -> registry.getInstrument(text).id())
        != order.instrument()) {
      throw new IllegalArgumentException(
          "SecurityID=%s stands for another instrument than id=%d"
              .formatted(securityId, order.instrument()));
    }
    if (Firm.isNamed(order.instrument()) && !hasValidMark(order)) {
      registry.addInstrument(order.book(), registry.getInstrument(order.instrument()));
      long startNs = System.nanoTime();
      while (!hasValidMark(order) && System.nanoTime() - startNs < FIRST_MARK_TIMEOUT.toNanos()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
    holdings.add(holding);
  }

  private boolean hasValidMark(Order order) {
    return grid.update(
                RiskModel.CHECK_MARK, order.book(), new InstrumentArguments(order.instrument()))
            .outcome()
        == Outcome.APPLIED;
  }
}
