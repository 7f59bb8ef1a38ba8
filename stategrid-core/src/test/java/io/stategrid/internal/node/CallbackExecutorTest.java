package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.failure.FailureLatch;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallbackExecutorTest {
  private static final int BLOCKED_CALLBACK_COUNT = 200;

  private final CallbackExecutor executor = new CallbackExecutor(new FailureLatch());

  @BeforeEach
  void startExecutor() {
    executor.start();
  }

  @AfterEach
  void closeExecutor() {
    executor.close();
  }

  @Test
  void blockedCallbacksAllStartOnBoundedPlatformThreads() throws InterruptedException {
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    CountDownLatch started = new CountDownLatch(BLOCKED_CALLBACK_COUNT);
    CompletableFuture<Void> release = new CompletableFuture<>();
    for (int i = 0; i < BLOCKED_CALLBACK_COUNT; i++) {
      executor.execute(() -> {
        threads.add(Thread.currentThread());
        started.countDown();
        release.join();
      });
    }
    while (!started.await(10, TimeUnit.MILLISECONDS)) {
      executor.startDelayedTasks();
    }
    release.complete(null);
    assertEquals(BLOCKED_CALLBACK_COUNT, threads.size());
    long platformCount = threads.stream().filter(thread -> !thread.isVirtual()).count();
    assertTrue(platformCount <= CallbackExecutor.MAX_THREAD_COUNT, "count=" + platformCount);
  }

  @Test
  void interruptFlagOfOneCallbackDoesNotReachTheNext() {
    for (int i = 0; i < 1000; i++) {
      executor.execute(() -> Thread.currentThread().interrupt());
      assertFalse(CompletableFuture.supplyAsync(Thread::interrupted, executor).join());
    }
  }
}
