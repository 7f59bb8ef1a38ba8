package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.ADD;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.startThread;
import static io.stategrid.testkit.application.Counters.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.testkit.application.Counters.Count;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Callbacks may block and may be many, and still cost a bounded number of threads and futures. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CallbackTest {
  private static final int CALLBACK_COUNT = 500;

  private static final int MAX_THREAD_COUNT = 16;

  private final Set<Thread> platformThreads = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final AtomicLong blockedCount = new AtomicLong();

  @TempDir private Path directory;
  private EmbeddedGrid grid;

  @AfterEach
  void stopMember() {
    release.complete(null);
    grid.halt();
  }

  @Test
  void callbacksThatWaitForOtherFuturesAllFinishOnBoundedThreads() {
    grid =
        Counters.startMember(
            Counters.createConfig(directory).setReleaseDelay(Duration.ofMillis(100)).build());
    LongStream.range(0, CALLBACK_COUNT)
        .mapToObj(key ->
            grid.putAsync(COUNTS, key, 0, new Count(1))
                .thenApply(_ -> {
                  recordThread();
                  return grid.updateAsync(ADD, key, new Count(1))
                      .thenApply(UpdateResult::getValueOrThrow)
                      .join();
                }))
        .toList()
        .forEach(future -> assertEquals(new Count(2), future.join()));
    assertTrue(platformThreads.size() <= MAX_THREAD_COUNT, "threadCount=" + platformThreads.size());
  }

  @Test
  void callbacksThatNeverReturnCauseBackPressure() {
    grid =
        Counters.startMember(
            Counters.createConfig(directory).setUpdateTimeout(Duration.ofSeconds(2)).build());
    Thread submitter = Thread.currentThread();
    AtomicReference<String> refusal = new AtomicReference<>("");
    while (!refusal.get().contains("callbacks")) {
      var _ =
          grid.deleteAsync(COUNTS, 1, 1)
              .thenAccept(result -> {
                if (Thread.currentThread().equals(submitter)) {
                  refusal.set(String.valueOf(result.error()));
                } else {
                  blockCallback();
                }
              });
      assertTrue(blockedCount.get() <= 32_768 && platformThreads.size() <= MAX_THREAD_COUNT);
    }
    waitUntil(() -> grid.put(COUNTS, 1, 1, new Count(1)).outcome() == Outcome.APPLIED);
    release.complete(null);
    waitUntil(() -> grid.deleteAsync(COUNTS, 1, 1).join().outcome() == Outcome.APPLIED);
  }

  @Test
  void threadsThatPollTheStatisticsDoNotStopUpdates() {
    grid = Counters.startMember(Counters.createConfig(directory).build());
    try (ExecutorService pollers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < CALLBACK_COUNT; i++) {
        pollers.execute(() -> {
          while (!release.isDone()) {
            var _ = grid.getStatistics();
          }
        });
      }
      try {
        for (long count = 1; count <= 20; count++) {
          assertEquals(new Count(count), grid.update(ADD, 1, new Count(1)).getValueOrThrow());
        }
      } finally {
        release.complete(null);
      }
    }
  }

  @Test
  void terminationFuturesAreIndependentAndBounded() {
    grid = Counters.startMember(Counters.createConfig(directory).build());
    grid.getTermination().cancel(false);
    for (int i = 0; i < CALLBACK_COUNT; i++) {
      var _ = grid.getTermination().thenRun(this::blockCallback);
    }
    CompletableFuture<TerminationCause> last = grid.getTermination();
    grid.close();
    waitUntil(() -> blockedCount.get() == CALLBACK_COUNT);
    assertEquals(TerminationCause.CLUSTER_STOPPED, last.join());
    assertTrue(platformThreads.size() <= MAX_THREAD_COUNT, "threadCount=" + platformThreads.size());
  }

  @Test
  void pollingTheTerminationRetainsFewFutures() {
    grid = Counters.startMember(Counters.createConfig(directory).build());
    long futureCount = Stream.generate(grid::getTermination).limit(100_000).distinct().count();
    assertEquals(1024, futureCount);
  }

  @Test
  void callbacksHaveTheContextClassLoaderOfTheJoiningThread() throws IOException {
    try (URLClassLoader loader = new URLClassLoader(new URL[0], getClass().getClassLoader())) {
      grid =
          startThread(
                  () -> {
                    Thread.currentThread().setContextClassLoader(loader);
                    return Counters.startMember(
                        Counters.createConfig(directory)
                            .setReleaseDelay(Duration.ofMillis(100))
                            .build());
                  })
              .join();
      Thread submitter = Thread.currentThread();
      Set<ClassLoader> loaders = ConcurrentHashMap.newKeySet();
      Runnable callback =
          () -> {
            if (!Thread.currentThread().equals(submitter)) {
              loaders.add(Thread.currentThread().getContextClassLoader());
              blockCallback();
            }
          };
      while (blockedCount.get() < 2 * MAX_THREAD_COUNT) {
        var _ = grid.deleteAsync(COUNTS, 1, 1).thenRun(callback);
        LockSupport.parkNanos(1_000_000);
      }
      release.complete(null);
      CompletableFuture<Void> termination = grid.getTermination().thenRun(callback);
      grid.close();
      termination.join();
      assertEquals(Set.of(loader), loaders);
    }
  }

  private void blockCallback() {
    recordThread();
    blockedCount.incrementAndGet();
    release.join();
  }

  private void recordThread() {
    if (!Thread.currentThread().isVirtual()) {
      platformThreads.add(Thread.currentThread());
    }
  }
}
