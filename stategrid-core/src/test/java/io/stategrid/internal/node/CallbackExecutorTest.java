package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallbackExecutorTest {
  private static final int BLOCKED_CALLBACK_COUNT = 16;

  private final CallbackExecutor executor = new CallbackExecutor();

  @BeforeEach
  void startExecutor() {
    executor.start();
  }

  @AfterEach
  void closeExecutor() {
    executor.close();
  }

  @Test
  void extraThreadsEndOnceTheirCallbacksHaveReturned() throws InterruptedException {
    ForkJoinPool grownPool = getCurrentPool();
    Phaser barrier = new Phaser(BLOCKED_CALLBACK_COUNT + 1);
    List<CompletableFuture<Thread>> threads =
        Stream.generate(() -> submitBlockingCallback(barrier))
            .limit(BLOCKED_CALLBACK_COUNT)
            .toList();
    barrier.arriveAndAwaitAdvance();
    executor.releaseExtraThreads();
    assertSame(grownPool, getCurrentPool());

    barrier.arriveAndAwaitAdvance();
    for (CompletableFuture<Thread> thread : threads) {
      do {
        executor.releaseExtraThreads();
      } while (!thread.join().join(Duration.ofMillis(10)));
    }
    assertNotSame(grownPool, getCurrentPool());
    assertEquals(2, getCurrentPool().getPoolSize());
  }

  /** The callback returns its thread after two phases of {@code barrier}. */
  private CompletableFuture<Thread> submitBlockingCallback(Phaser barrier) {
    return CompletableFuture.supplyAsync(
        () -> {
          barrier.arriveAndAwaitAdvance();
          barrier.arriveAndAwaitAdvance();
          return Thread.currentThread();
        },
        executor);
  }

  private ForkJoinPool getCurrentPool() {
    return CompletableFuture.supplyAsync(ForkJoinTask::getPool, executor).join();
  }
}
