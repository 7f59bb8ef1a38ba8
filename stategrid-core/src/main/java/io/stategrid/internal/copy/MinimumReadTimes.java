package io.stategrid.internal.copy;

import io.stategrid.internal.jit.OutOfLine;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * For each partition, the (epoch, time) that every later read of this process must reach (I10).
 * Thread-safe. Only the first raise in an epoch allocates.
 *
 * <p>A time is recorded even if the current copy has closed it: the next copy may not have.
 */
final class MinimumReadTimes {
  /** A time on the clock of one epoch's primary. */
  private static final class EpochTime extends AtomicLong {
    private static final long serialVersionUID = 1;

    final int epoch;

    EpochTime(int epoch, long timeNs) {
      super(timeNs);
      this.epoch = epoch;
    }
  }

  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(EpochTime[].class);

  private final EpochTime[] times;

  MinimumReadTimes(int partitionCount) {
    times = new EpochTime[partitionCount];
    Arrays.setAll(times, _ -> new EpochTime(0, Long.MIN_VALUE));
  }

  /** Returns the minimum for a copy in {@code epoch}; Long.MAX_VALUE if that epoch is too old. */
  long getTimeNs(int partitionId, int epoch) {
    EpochTime minimum = (EpochTime) ELEMENT.getVolatile(times, partitionId);
    if (minimum.epoch == epoch) {
      return minimum.get();
    }
    return minimum.epoch < epoch ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  @OutOfLine
  void raiseTime(int partitionId, int epoch, long timeNs) {
    EpochTime minimum = (EpochTime) ELEMENT.getVolatile(times, partitionId);
    while (minimum.epoch < epoch) {
      ELEMENT.compareAndSet(times, partitionId, minimum, new EpochTime(epoch, timeNs));
      minimum = (EpochTime) ELEMENT.getVolatile(times, partitionId);
    }
    if (minimum.epoch == epoch && minimum.get() < timeNs) {
      minimum.accumulateAndGet(timeNs, Math::max);
    }
  }
}
