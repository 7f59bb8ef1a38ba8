package io.stategrid.benchmarks.transport;

import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One member of the script {@code congestion}. It uses only the public API, and the script runs it
 * from source, so that it also measures other builds.
 */
public final class CongestionMember {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int VALUE_LENGTH = 600;
  private static final int KEY_COUNT = 20_000;
  private static final int MAX_RECOVERY_SECONDS = 3;

  /** After back pressure, the writer makes up for at most this much of its schedule. */
  private static final long MAX_BACKLOG_NS = 20_000_000;

  @SuppressWarnings("ArrayRecordComponent")
  record Value(byte[] bytes) {}

  private static final Table<Value> VALUES = Table.of("values", Value.class);

  private final AtomicLong appliedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();
  private final AtomicLong maxLatencyNs = new AtomicLong();
  private final Grid grid;
  private final int updatesPerSecond;

  private CongestionMember(Grid grid, int updatesPerSecond) {
    this.grid = grid;
    this.updatesPerSecond = updatesPerSecond;
  }

  /** Takes the member's number, a directory, its rate, the fault's end and the seconds after it. */
  public static void main(String[] arguments) throws InterruptedException {
    String number = arguments[0];
    int updatesPerSecond = Integer.parseInt(arguments[2]);
    GridConfig config =
        GridConfig.builder()
            .setHostName("host" + number)
            .setBindAddress("10.99.0." + number + ":7400")
            .set("seeds", "10.99.0.1:7400,10.99.0.2:7400,10.99.0.3:7400")
            .setClusterSecret("the secret of a private network namespace")
            .setDataDirectory(Path.of(arguments[1], "data" + number))
            .setSharedMemoryDirectory(Path.of(arguments[1], "memory" + number))
            .setInitialHostCount(3)
            .addTable(VALUES)
            .build();
    if (updatesPerSecond > 0) {
      Thread.ofPlatform().daemon().start(() -> GridAdmin.createCluster(config));
    }
    CongestionMember member = new CongestionMember(Grid.join(config), updatesPerSecond);
    System.out.println("joined");
    if (updatesPerSecond == 0) {
      Thread.currentThread().join();
    }
    Thread.ofPlatform().daemon().start(member::submitUpdates);
    boolean hasPassed =
        member.reportSeconds(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
    Runtime.getRuntime().halt(hasPassed ? 0 : 1);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts every outcome.
  private void submitUpdates() {
    SplittableRandom random = new SplittableRandom();
    long dueNs = System.nanoTime();
    while (true) {
      long nowNs = System.nanoTime();
      dueNs = Math.max(dueNs, nowNs - MAX_BACKLOG_NS);
      for (; dueNs < nowNs; dueNs += SECOND_NS / updatesPerSecond) {
        byte[] bytes = new byte[VALUE_LENGTH];
        random.nextBytes(bytes);
        grid.putAsync(VALUES, random.nextInt(KEY_COUNT), 1, new Value(bytes))
            .whenComplete((result, error) -> {
              boolean isApplied = error == null && result.outcome() == Outcome.APPLIED;
              (isApplied ? appliedCount : failedCount).incrementAndGet();
              maxLatencyNs.accumulateAndGet(System.nanoTime() - nowNs, Math::max);
            });
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Prints each second, and returns whether the rate has recovered in time without a failure. */
  private boolean reportSeconds(int faultEndSecond, int observedSeconds)
      throws InterruptedException {
    long startNs = System.nanoTime();
    int lastSlowSecond = faultEndSecond;
    for (int second = 1; second <= faultEndSecond + observedSeconds; second++) {
      Thread.sleep(Duration.ofNanos(startNs + second * SECOND_NS - System.nanoTime()));
      long count = appliedCount.getAndSet(0);
      long latencyNs = maxLatencyNs.getAndSet(0);
      // A second is slow while the rate is low, or while a backlog is still being delivered.
      if (second > faultEndSecond
          && (count < 0.95 * updatesPerSecond || latencyNs > SECOND_NS / 2)) {
        lastSlowSecond = second;
      }
      System.out.printf(
          "second=%d applied=%d failed=%d maxLatencyMs=%d epochSum=%d%n",
          second,
          count,
          failedCount.get(),
          latencyNs / 1_000_000,
          grid.getClusterStatus().partitions().stream().mapToInt(PartitionInfo::epoch).sum());
    }
    int recoverySeconds = lastSlowSecond - faultEndSecond;
    System.out.printf("recoverySeconds=%d failed=%d%n", recoverySeconds, failedCount.get());
    return recoverySeconds <= MAX_RECOVERY_SECONDS && failedCount.get() == 0;
  }
}
