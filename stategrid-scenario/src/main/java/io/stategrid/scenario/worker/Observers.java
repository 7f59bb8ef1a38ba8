package io.stategrid.scenario.worker;

import io.stategrid.ChangeListener;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.cli.operator.MetricsEndpoint;
import io.stategrid.risk.Position;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Uses optional features beside a worker's load, so that a run measures their cost. */
public final class Observers {
  /** What a worker can attach. Each runs on its own thread. */
  public enum Kind {
    /** Scrapes the Prometheus endpoint every second. */
    METRICS,
    /** Follows the positions of the busiest book. */
    BOOK_LISTENER,
    /** Follows every position. */
    TABLE_LISTENER
  }

  private static final System.Logger LOGGER = System.getLogger(Observers.class.getName());
  private static final String PROPERTY_PREFIX = "stategrid.observe.";
  private static final int BUFFER_SIZE = 16 << 20;
  private static final long POLL_INTERVAL_NS = 1_000_000;
  private static final long SCRAPE_INTERVAL_NS = 1_000_000_000;
  private static final long LOG_INTERVAL_NS = 10_000_000_000L;

  private Observers() {}

  /** Returns the JVM option that makes a worker attach {@code kind}. */
  public static String formatJvmOption(Kind kind) {
    return "-D" + PROPERTY_PREFIX + kind + "=true";
  }

  /** Starts the observers that this JVM's options name. */
  static void startRequested(Grid grid, long hotBook) {
    for (Kind kind : Kind.values()) {
      if (Boolean.getBoolean(PROPERTY_PREFIX + kind)) {
        Runnable observer =
            switch (kind) {
              case METRICS -> () -> scrapeMetrics(grid);
              case BOOK_LISTENER ->
                  () ->
                      countEvents(kind, () -> grid.subscribe(Position.TABLE, hotBook, BUFFER_SIZE));
              case TABLE_LISTENER ->
                  () -> countEvents(kind, () -> grid.subscribeToTable(Position.TABLE, BUFFER_SIZE));
            };
        Thread.ofPlatform().name("observer").daemon().start(observer);
      }
    }
  }

  private static void scrapeMetrics(Grid grid) {
    try (MetricsEndpoint endpoint =
        new MetricsEndpoint(grid, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      LOGGER.log(Level.INFO, "Scraping " + endpoint.getUri());
      while (!grid.getTermination().isDone()) {
        try (InputStream body =
            endpoint.getUri().toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
          body.transferTo(OutputStream.nullOutputStream());
        }
        LockSupport.parkNanos(SCRAPE_INTERVAL_NS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot scrape the metrics", e);
    }
  }

  private static void countEvents(Kind kind, Supplier<Subscription<Position>> subscriber) {
    EventCounter counter = new EventCounter();
    try (Subscription<Position> subscription = subscriber.get()) {
      for (long nextLogNs = System.nanoTime(); ; ) {
        if (subscription.poll(counter) == 0) {
          LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
        if (System.nanoTime() - nextLogNs >= 0) {
          nextLogNs = System.nanoTime() + LOG_INTERVAL_NS;
          LOGGER.log(Level.INFO, kind + ": " + counter);
        }
      }
    } catch (GridException closed) {
      LOGGER.log(Level.INFO, kind + ": " + counter + "; " + closed.getMessage());
    }
  }

  private static final class EventCounter implements ChangeListener<Position> {
    private long snapshotRowCount;
    private long changeCount;
    private long overflowCount;

    @Override
    public void onSnapshotRow(long routingKey, Row<Position> row) {
      snapshotRowCount++;
    }

    @Override
    public void onChange(long routingKey, Row<Position> row) {
      changeCount++;
    }

    @Override
    public void onOverflow(int partitionId) {
      overflowCount++;
    }

    @Override
    public String toString() {
      return "snapshotRowCount=%d changeCount=%d overflowCount=%d"
          .formatted(snapshotRowCount, changeCount, overflowCount);
    }
  }
}
