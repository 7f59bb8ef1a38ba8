package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.risk.Firm;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.InstrumentArguments;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.quickfixj.CharsetSupport;

/** Converts between the venue's Account and SecurityID, and the ids of the risk model. */
final class SessionNames {
  private static final Duration FIRST_MARK_TIMEOUT = Duration.ofMillis(500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private record Holding(long book, long instrument) {}

  private final Grid grid;
  private final RiskClient risk;
  private final Registry registry;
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

  /** Works as {@link #getBook}. A number is looked up each time, because it can become a name. */
  long getInstrument(String securityId) {
    return risk.retryCall(() -> registry.getInstrument(securityId).id());
  }

  /** Does not read the grid for the ids of a {@linkplain #prepareOrder prepared} order. */
  String formatId(long id) {
    return registry.formatId(id);
  }

  /**
   * Before a book's first order in a named instrument, makes it a holder and lets a publisher send
   * the price.
   *
   * @throws IllegalArgumentException if the venue's reports would name another book or instrument
   */
  void prepareOrder(Order order) {
    prepareHolding(new Holding(order.book(), order.instrument()));
    order.legs().forEach(leg -> prepareHolding(new Holding(order.book(), leg.instrument())));
  }

  private void prepareHolding(Holding holding) {
    Instrument instrument = registry.getInstrument(holding.instrument());
    if (registry.getInstrument(instrument.name()).id() != instrument.id()) {
      throw new IllegalArgumentException(
          "SecurityID=%s stands for another instrument than id=%d"
              .formatted(instrument.name(), instrument.id()));
    }
    if (holdings.contains(holding)) {
      return;
    }
    checkEncodable("Account", registry.formatId(holding.book()));
    checkEncodable("SecurityID", instrument.name());
    if (Firm.isNamed(instrument.id()) && !hasValidMark(holding)) {
      registry.addInstrument(holding.book(), instrument);
      long startNs = System.nanoTime();
      while (!hasValidMark(holding) && System.nanoTime() - startNs < FIRST_MARK_TIMEOUT.toNanos()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
    holdings.add(holding);
  }

  /** QuickFIX/J would send a question mark for each other character. */
  private static void checkEncodable(String fieldName, String value) {
    Charset charset = CharsetSupport.getCharsetInstance();
    if (!charset.newEncoder().canEncode(value)) {
      throw new IllegalArgumentException(
          "%s=%s has a character outside the session's charset=%s"
              .formatted(fieldName, value, charset));
    }
  }

  private boolean hasValidMark(Holding holding) {
    return grid.update(
                RiskModel.CHECK_MARK, holding.book(), new InstrumentArguments(holding.instrument()))
            .outcome()
        == Outcome.APPLIED;
  }
}
