package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.failure.FailureLatch;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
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
    started.await();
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

  @Test
  void callbackCanWaitForLaterTaskOfItsOwnBatch() {
    for (int i = 0; i < 50; i++) {
      CompletableFuture<Void> later = new CompletableFuture<>();
      CompletableFuture<Void> earlier = new CompletableFuture<>();
      runAsAgent(() -> {
        executor.execute(() -> earlier.complete(later.join()));
        executor.execute(() -> later.complete(null));
        executor.flush();
      });
      earlier.join();
    }
  }

  @Test
  void callbackThatNeverLeavesTheRunnableStateDelaysNoOther() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    executor.execute(() -> {
      while (!release.isDone()) {
        Thread.onSpinWait();
      }
    });
    executor.execute(() -> release.complete(null));
    release.join();
  }

  @Test
  void everyTaskRunsOnceWhileSomeBlockBriefly() throws InterruptedException {
    int taskCount = 100_000;
    AtomicIntegerArray runCounts = new AtomicIntegerArray(taskCount);
    CountDownLatch ended = new CountDownLatch(taskCount);
    runAsAgent(() -> {
      for (int i = 0; i < taskCount; i++) {
        int index = i;
        executor.execute(() -> {
          runCounts.incrementAndGet(index);
          LockSupport.parkNanos(index % 1000 == 0 ? 2_000_000 : 0);
          ended.countDown();
        });
        if (index % 7 == 0) {
          executor.flush();
        }
      }
      executor.flush();
    });
    ended.await();
    assertTrue(IntStream.range(0, taskCount).allMatch(index -> runCounts.get(index) == 1));
  }

  private static void runAsAgent(Runnable task) {
    CompletableFuture.runAsync(task, command -> new GuardedThread("agent", command).start()).join();
  }
}
