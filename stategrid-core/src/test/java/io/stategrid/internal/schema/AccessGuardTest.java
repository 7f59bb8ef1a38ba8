package io.stategrid.internal.schema;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.LongField;
import io.stategrid.Schema;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Races the end of an ownership against the owner's last use. */
@SuppressWarnings("ThreadPriorityCheck") // The two spinning threads may share a core.
final class AccessGuardTest {
  record Amount(long value) {}

  private static final Schema<Amount> SCHEMA = Schema.of(Amount.class);
  private static final LongField<Amount> VALUE = SCHEMA.getLongField("value");
  private static final long DURATION_NS = 3_000_000_000L;

  private final AtomicInteger arrivalCount = new AtomicInteger();

  /** Larger than the caches, so that stores to it delay the stores that follow. */
  private final long[] uncachedWords = new long[16 << 20];

  private volatile ValueBuffer<Amount> shared;

  @Test
  @Timeout(120)
  void threadNeverReadsValueThatFormerOwnerWroteOverItsOwn() {
    CompletableFuture<Integer> wrongReadCount =
        CompletableFuture.supplyAsync(this::runSecondThread, task -> new Thread(task).start());
    RandomGenerator random = new SplittableRandom(1);
    for (long endNs = System.nanoTime() + DURATION_NS; System.nanoTime() - endNs < 0; ) {
      ValueBuffer<Amount> value = new ValueBuffer<>(SCHEMA);
      value.setLong(VALUE, 1);
      shared = value;
      awaitOtherThread();
      for (int count = random.nextInt(48); count > 0; count--) {
        uncachedWords[random.nextInt(uncachedWords.length)] = count;
      }
      tryRead(value);
      awaitOtherThread();
      tryWrite(value, 1);
      awaitOtherThread();
    }
    shared = null;
    awaitOtherThread();
    assertEquals(0, wrongReadCount.join());
  }

  private int runSecondThread() {
    for (int wrongReadCount = 0; ; ) {
      awaitOtherThread();
      ValueBuffer<Amount> value = shared;
      if (value == null) {
        return wrongReadCount;
      }
      tryWrite(value, 2);
      awaitOtherThread();
      awaitOtherThread();
      wrongReadCount += tryRead(value) == 1 ? 1 : 0;
    }
  }

  /** Reads as a submission does. Returns 0 if the guard refuses that. */
  private static long tryRead(ValueBuffer<Amount> value) {
    try {
      long stamp = value.beginCopy();
      long amount = value.accessor.getLong(VALUE);
      value.endRead(stamp);
      return amount;
    } catch (IllegalStateException _) {
      return 0;
    }
  }

  private static void tryWrite(ValueBuffer<Amount> value, long amount) {
    try {
      value.setLong(VALUE, amount);
    } catch (IllegalStateException _) {
      // The guard has detected the race, so every later read throws too.
    }
  }

  private void awaitOtherThread() {
    int targetCount = (arrivalCount.getAndIncrement() | 1) + 1;
    for (int spinCount = 0; arrivalCount.get() < targetCount; spinCount++) {
      if (spinCount > 10_000) {
        Thread.yield();
      }
    }
  }
}
