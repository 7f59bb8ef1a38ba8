package io.stategrid.acceptance.client;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The application threads of one client. */
final class Workload {
  /** Far above every timeout of the grid: a call that takes this long will never return. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(40);

  private final Grid grid;
  private final Recorder recorder;
  private final SplittableRandom seeds;
  private final long intervalNs;
  private final BooleanSupplier isClosing;
  private final List<Thread> threads = new ArrayList<>();
  private final List<UpdateLoad> updateLoads = new ArrayList<>();
  private final List<ChangeLoad> changeLoads = new ArrayList<>();
  private volatile boolean isRunning = true;

  Workload(Grid grid, Recorder recorder, long seed, long intervalNs, BooleanSupplier isClosing) {
    this.grid = grid;
    this.recorder = recorder;
    this.intervalNs = intervalNs;
    this.isClosing = isClosing;
    seeds = new SplittableRandom(seed);
  }

  void startThreads(boolean hasCopy) {
    startUpdates(UpdateLoad::runBlockingUpdate);
    startUpdates(UpdateLoad::submitFutures);
    startUpdates(UpdateLoad::submitToSession);
    startReads(ReadLoad::readKey);
    startThread(random -> new RetentionLoad(grid, recorder, random)::runStep);
    startThread(random -> {
      WindowLoad load = new WindowLoad(grid, recorder, random);
      return () -> load.runStep(hasCopy);
    });
    if (hasCopy) {
      startReads(ReadLoad::readAfterToken);
      startReads((reads, _) -> reads.probeStaleness());
      startReads((reads, key) -> {
        // The repeats are close together, like the instants at which a read could go backwards.
        for (int count = 0; count < 3; count++) {
          reads.tryReadKey(key);
        }
      });
      startReads((reads, key) -> reads.scanAccount(key % Rules.ACCOUNT_COUNT));
      startChanges(ChangeLoad.ALL_KEYS);
      startChanges(0);
    }
  }

  void startOverload() {
    CounterLoad load = new CounterLoad(grid, recorder, threads.size());
    threads.add(Thread.ofPlatform().daemon().start(load::runOverload));
  }

  /** Ends the threads, and waits for the completion of every update. */
  void stopThreads() throws InterruptedException {
    isRunning = false;
    for (Thread thread : threads) {
      if (!thread.join(DRAIN_TIMEOUT)) {
        Throwable stack = new Throwable();
        stack.setStackTrace(thread.getStackTrace());
        recorder.recordError("a call has not returned after " + DRAIN_TIMEOUT, stack);
        return;
      }
    }
    long deadlineNs = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (!updateLoads.stream().allMatch(UpdateLoad::pollDrained)
        && System.nanoTime() < deadlineNs) {
      Thread.sleep(1);
    }
    if (!isClosing.getAsBoolean()) {
      for (ChangeLoad load : changeLoads) {
        load.finishSubscription(DRAIN_TIMEOUT);
      }
    }
    recorder.recordMarker(Kind.DRAINED);
  }

  /**
   * Calls such as {@code Subscription.poll} throw once the member has begun to terminate. No other
   * cause is excused by a termination that follows.
   */
  void rethrowUnlessTerminated(GridException exception) {
    if (!String.valueOf(exception.getMessage()).matches("the member has (closed|failed)")) {
      throw exception;
    }
    boolean hasTerminated =
        grid.getTermination()
            .thenApply(_ -> true)
            .completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!hasTerminated) {
      throw exception;
    }
  }

  private interface KeyReader {
    void readKey(ReadLoad reads, int key);
  }

  private void startUpdates(Consumer<UpdateLoad> step) {
    startThread(random -> {
      UpdateLoad load = new UpdateLoad(grid, recorder, random, updateLoads.size());
      updateLoads.add(load);
      return () -> step.accept(load);
    });
  }

  private void startReads(KeyReader step) {
    startThread(random -> {
      ReadLoad load = new ReadLoad(grid, recorder, random);
      return () -> step.readKey(load, ReadLoad.chooseKey(random));
    });
  }

  private void startChanges(int subscribedKey) {
    startThread(random -> {
      ChangeLoad load = new ChangeLoad(grid, recorder, random, subscribedKey);
      changeLoads.add(load);
      return () -> {
        load.pollChanges();
        if (random.nextInt(2000) == 0) {
          LockSupport.parkNanos(1_000_000_000); // A slow subscriber, whose buffer overflows.
        }
      };
    });
  }

  private void startThread(Function<RandomGenerator, Runnable> stepFactory) {
    RandomGenerator random = seeds.split();
    Runnable step = stepFactory.apply(random);
    threads.add(Thread.ofPlatform().daemon().start(() -> repeatStep(step, random)));
  }

  private void repeatStep(Runnable step, RandomGenerator random) {
    try {
      while (isRunning) {
        step.run();
        LockSupport.parkNanos(random.nextLong(2 * intervalNs));
      }
    } catch (GridException exception) {
      rethrowUnlessTerminated(exception);
    }
  }
}
