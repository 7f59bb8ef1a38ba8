package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one tick, or one FX rate, into the marks of every book that holds the instrument. Each
 * position has at most one update in flight, and then gets the newest value, so a slow or
 * unavailable partition delays neither the caller nor other partitions. Failed updates are
 * repeated.
 *
 * <p>Thread-safe. No method but {@link #awaitDelivery} and {@link #close} waits. Each throws a
 * {@link GridException} once the publisher or its member has stopped.
 */
public final class PricePublisher implements AutoCloseable {
  private static final long POLL_INTERVAL_NS = 100_000;
  private static final long IDLE_INTERVAL_NS = 5_000_000;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final PriceFanOut fanOut;
  private final HolderScanner scanner;
  private final Thread thread;
  private final AtomicLong requestedFlushCount = new AtomicLong();
  private volatile long completedFlushCount;
  private volatile boolean isClosed;
  private volatile @Nullable RuntimeException failure;

  /** Starts a thread. {@code grid} must copy {@link Position#TABLE}, which shows the holders. */
  public PricePublisher(Grid grid) {
    fanOut = new PriceFanOut(grid);
    scanner = new HolderScanner(grid, fanOut::offerHolder, () -> isClosed || failure != null);
    thread = Thread.ofPlatform().name("stategrid-price-publisher").daemon().start(this::runLoop);
  }

  /** Publishes a tick that has no time of its own. It replaces no tick that was published later. */
  public void publishPrice(Instrument instrument, BigDecimal price) {
    publishEncodedPrice(instrument, instrument.encodePrice(price), 0);
  }

  /**
   * Publishes a tick of an instrument without a name, whose parameters are those of {@link
   * MarkArguments}. A book that becomes a holder within a minute gets it too.
   */
  public void publishPrice(long instrument, long price, long markTime) {
    Firm.checkScale(instrument, false);
    offerTick(instrument, price, markTime);
  }

  /** Publishes a result of {@link Instrument#encodePrice}, without an allocation. */
  public void publishEncodedPrice(Instrument instrument, long price, long markTime) {
    offerTick(instrument.getRegisteredId(), price, markTime);
  }

  private void offerTick(long instrument, long price, long markTime) {
    if (markTime < 0) {
      throw new IllegalArgumentException("markTime=" + markTime + " must not be negative");
    }
    checkRunning();
    scanner.markOutdated();
    if (fanOut.offerTick(instrument, price, markTime)) {
      LockSupport.unpark(thread);
    }
  }

  /**
   * Stores the value of one unit of {@code currency} in the base currency, and revalues its
   * holders.
   */
  public void publishFxRate(String currency, BigDecimal rate) {
    checkRunning();
    fanOut.offerRate(FxRate.of(currency, rate));
    scanner.markOutdated();
    LockSupport.unpark(thread);
  }

  /**
   * Waits until every book that held an instrument at its publication has the value. After a
   * publication, that takes a scan of all positions. Returns false after {@code timeout}.
   */
  public boolean awaitDelivery(Duration timeout) {
    long startNs = System.nanoTime();
    long scanNumber = scanner.requestScan();
    if (!waitUntil(() -> scanner.isComplete(scanNumber), startNs, timeout)) {
      return false;
    }
    long flushCount = requestedFlushCount.incrementAndGet();
    LockSupport.unpark(thread);
    return waitUntil(() -> completedFlushCount >= flushCount, startNs, timeout);
  }

  private boolean waitUntil(BooleanSupplier condition, long startNs, Duration timeout) {
    while (!condition.getAsBoolean()) {
      checkRunning();
      if (System.nanoTime() - startNs > timeout.toNanos()
          || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
    return true;
  }

  /** Returns how many updates of positions have been applied. */
  public long getAppliedCount() {
    return fanOut.appliedCount.get();
  }

  /**
   * Returns how many updates have been rejected, as for a late tick or an overflow. Errors are
   * logged.
   */
  public long getRejectedCount() {
    return fanOut.rejectedCount.get();
  }

  /** Delivers what remains, for up to 5 s, and stops the thread. */
  @Override
  public void close() {
    try {
      if (!isClosed && failure == null) {
        awaitDelivery(CLOSE_TIMEOUT);
      }
    } finally {
      isClosed = true;
      LockSupport.unpark(thread);
    }
  }

  private void checkRunning() {
    if (isClosed || failure != null) {
      throw new GridException(
          "the publisher has stopped" + (failure == null ? "" : ": " + failure));
    }
  }

  private void runLoop() {
    try (fanOut) {
      while (!isClosed) {
        long flushCount = requestedFlushCount.get();
        if (fanOut.doWork() == 0) {
          boolean isIdle = fanOut.isIdle();
          if (isIdle) {
            completedFlushCount = flushCount;
          }
          LockSupport.parkNanos(isIdle ? IDLE_INTERVAL_NS : POLL_INTERVAL_NS);
        }
      }
    } catch (RuntimeException exception) {
      failure = exception;
    }
  }
}
