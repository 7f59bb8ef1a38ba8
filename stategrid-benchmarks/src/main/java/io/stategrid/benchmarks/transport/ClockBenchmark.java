package io.stategrid.benchmarks.transport;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.platform.RawMonotonicClock;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** The clock's share of a local read. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
public class ClockBenchmark {
  private final ClockBounds bounds = new ClockBounds();

  @Setup
  public void addSamples() {
    bounds.observeEcho(1, 2);
    bounds.observeRemoteTime(2, 3);
  }

  @Benchmark
  public long readNanoTime() {
    return System.nanoTime();
  }

  @Benchmark
  public long readRawClock() {
    return RawMonotonicClock.INSTANCE.getTimeNs();
  }

  @Benchmark
  public long readRawClockAndBounds() {
    long nowNs = RawMonotonicClock.INSTANCE.getTimeNs();
    return bounds.getHighNs(nowNs) - bounds.getLowNs(nowNs);
  }
}
