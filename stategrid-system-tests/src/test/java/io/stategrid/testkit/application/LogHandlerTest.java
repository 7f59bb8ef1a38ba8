package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.ADD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.TerminationCause;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The application's log handler blocks, as on a full pipe, or throws. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LogHandlerTest {
  private static final long SLOW_CALL_NS = 20_000_000;

  /** The agent logs a warning after this processor's first call. */
  private static final Processor<Count, Count> SLOW =
      Processor.of(
          "slow",
          1,
          Count.class,
          Count.class,
          (_, _, _) -> {
            long endNs = System.nanoTime() + SLOW_CALL_NS;
            while (System.nanoTime() - endNs < 0) {
              LockSupport.parkNanos(SLOW_CALL_NS);
            }
          });

  private final Logger logger = Logger.getLogger("io.stategrid");
  private final Semaphore testEnd = new Semaphore(0);
  private final List<LogRecord> records = new CopyOnWriteArrayList<>();
  private volatile Runnable handlerDefect = () -> {};
  private final Handler handler =
      new Handler() {
        @Override
        public void publish(LogRecord record) {
          records.add(record);
          handlerDefect.run();
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
      };

  private Platform platform;
  private EmbeddedGrid grid;

  @BeforeEach
  void startMember(@TempDir Path directory) {
    GridConfig config = Counters.createConfig(directory).addProcessor(SLOW).build();
    platform = Platforms.openNative(config);
    grid = Counters.startMember(config, platform);
    logger.addHandler(handler);
  }

  @AfterEach
  void stopMember() {
    logger.removeHandler(handler);
    testEnd.release(10_000);
    grid.halt();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWorksAndTerminatesWhileHandlerBlocksOrThrows(boolean isBlocking) {
    handlerDefect =
        isBlocking
            ? testEnd::acquireUninterruptibly
            : () -> {
              throw new IllegalStateException("planned failure");
            };
    assertEquals(Outcome.APPLIED, grid.update(SLOW, 1, new Count(0)).outcome());
    Counters.waitUntil(() -> !records.isEmpty());
    assertEquals(new Count(1), grid.update(ADD, 1, new Count(1)).value());

    platform.failureLatch().report(new GridException("planned failure"));
    assertEquals(TerminationCause.FAILED, grid.getTermination().join());
  }

  @Test
  void errorOfHandlerDoesNotReachThreadThatLogs() {
    handlerDefect =
        () -> {
          throw new Error("planned failure, as for an unreadable tzdb.dat");
        };
    MemberLogger.of(LogHandlerTest.class)
        .log(System.Logger.Level.WARNING, "a disk thread's warning");
    assertTrue(records.stream().anyMatch(record -> record.getMessage().contains("disk thread")));
  }

  @Test
  void recordNamesClassThatLogged() {
    handlerDefect = () -> records.forEach(LogRecord::getSourceClassName); // Infers it now.
    MemberLogger.of(LogHandlerTest.class).log(System.Logger.Level.WARNING, "a source");
    assertEquals(
        List.of(LogHandlerTest.class.getName()),
        records.stream()
            .filter(record -> record.getMessage().equals("a source"))
            .map(LogRecord::getSourceClassName)
            .toList());
  }

  @Test
  void logsCauseOfFailure() {
    GridException cause = new GridException("planned failure");
    platform.failureLatch().report(cause);
    assertEquals(TerminationCause.FAILED, grid.getTermination().join());
    Counters.waitUntil(() -> records.stream().anyMatch(record -> cause.equals(record.getThrown())));
  }
}
