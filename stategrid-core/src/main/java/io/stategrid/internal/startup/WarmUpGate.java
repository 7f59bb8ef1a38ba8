package io.stategrid.internal.startup;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Tells a {@link WarmUp} whether it would compete with real work. For one thread. */
final class WarmUpGate {
  /** Above this rate of updates, the application trades, and a warm-up would add to its latency. */
  private static final long MAX_UPDATES_PER_SECOND = 500;

  /** After this many updates, the real load has had the hot paths compiled. */
  private static final long WARM_UPDATE_COUNT = 50_000;

  // Shares of the cores that the warm-up may use.
  private static final double MAX_START_CPU_LOAD = 0.6;
  private static final double MAX_CPU_LOAD = 0.85;

  // A shorter quiet time is often only the gap between an application's start and its load.
  private static final int PRIMARY_QUIET_SAMPLE_COUNT = 2;
  private static final int QUIET_SAMPLE_COUNT = 4;

  private final LongSupplier updateCounter;
  private final DoubleSupplier cpuLoadMeter;
  private long sampleTimeNs = System.nanoTime();
  private long updateCount;
  private double updatesPerSecond;
  private double cpuLoad;
  private int quietSampleCount;

  /**
   * Creates a gate. {@code cpuLoadMeter} returns the busy share of the cores since its last call.
   */
  WarmUpGate(LongSupplier updateCounter, DoubleSupplier cpuLoadMeter) {
    this.updateCounter = updateCounter;
    this.cpuLoadMeter = cpuLoadMeter;
    sampleLoad();
    quietSampleCount = 0;
  }

  /** Measures the load since the last call. */
  void sampleLoad() {
    long nowNs = System.nanoTime();
    long count = updateCounter.getAsLong();
    updatesPerSecond = (count - updateCount) * 1e9 / (nowNs - sampleTimeNs + 1);
    updateCount = count;
    sampleTimeNs = nowNs;
    cpuLoad = cpuLoadMeter.getAsDouble();
    quietSampleCount = !isMemberBusy() && cpuLoad <= MAX_START_CPU_LOAD ? quietSampleCount + 1 : 0;
  }

  boolean isMemberWarm() {
    return updateCount >= WARM_UPDATE_COUNT;
  }

  boolean isMemberBusy() {
    return updatesPerSecond > MAX_UPDATES_PER_SECOND;
  }

  boolean isMachineBusy() {
    return cpuLoad > MAX_CPU_LOAD;
  }

  /** Primaries start first, since every caller waits for their code. */
  boolean isStartAllowed(boolean isPrimary) {
    return quietSampleCount >= (isPrimary ? PRIMARY_QUIET_SAMPLE_COUNT : QUIET_SAMPLE_COUNT);
  }
}
