package io.stategrid.internal.startup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.stategrid.ClusterStatus;
import io.stategrid.GridConfig;
import io.stategrid.internal.coordinator.PlannerWarmUp;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.linux.MemberThreads;
import io.stategrid.internal.platform.linux.NativeHeap;
import io.stategrid.internal.platform.linux.ScratchDirectory;
import io.stategrid.internal.platform.linux.StartupThread;
import io.stategrid.internal.platform.linux.ThreadScheduling;
import io.stategrid.internal.runtime.EmbeddedGrid;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;

/**
 * Has the hot paths compiled before the first burst, once per JVM. It runs a {@link WarmUpLoad} on
 * a {@link WarmUpCluster} until the JIT compiler is idle, and only while the real member and the
 * machine have little to do. See journal/warm-up.md.
 */
public final class WarmUp {
  static final String THREAD_NAME = "stategrid-warm-up";

  private static final Logger LOGGER = MemberLogger.of(WarmUp.class);
  private static final AtomicBoolean IS_CLAIMED = new AtomicBoolean();

  /** Later, a quiet moment is more likely to be a pause in trading than the time before it. */
  private static final long START_TIMEOUT_NS = MINUTES.toNanos(10);

  private static final long MAX_DURATION_NS = SECONDS.toNanos(30);
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** The mean time between two checks for a start. It is random, so that JVMs start in turn. */
  private static final long START_INTERVAL_MS = 1000;

  private static final long LOAD_INTERVAL_NS = MILLISECONDS.toNanos(250);

  /** The compiler is idle if it works for less than this share of {@link #IDLE_INTERVAL_NS}. */
  private static final double IDLE_COMPILER_SHARE = 0.3;

  private static final long IDLE_INTERVAL_NS = SECONDS.toNanos(1);

  /** The members and the compiler threads of one warm-up keep about this many cores busy. */
  private static final int CORES_PER_WARM_UP = 4;

  /** With less, the warm-up could take memory that the real members need. */
  private static final long MIN_FREE_SHARED_BYTES = 1L << 30;

  /** The JVM frees its pool of compiler memory every 5 s. */
  private static final long COMPILER_MEMORY_RETENTION_MS = 6000;

  private final GridConfig config;
  private final EmbeddedGrid member;
  private final WarmUpGate gate;
  private long durationNs;

  WarmUp(GridConfig config, EmbeddedGrid member, WarmUpGate gate) {
    this.config = config;
    this.member = member;
    this.gate = gate;
  }

  /** Starts the warm-up, unless another member of this JVM runs it or has completed it. */
  public static void start(GridConfig config, EmbeddedGrid member) {
    if (IS_CLAIMED.getAndSet(true)) {
      return;
    }
    try {
      member.attachThread(
          StartupThread.startThread(
              MemberThreads.create(config), THREAD_NAME, () -> warmUpJvm(config, member)));
    } catch (OutOfMemoryError _) { // The process can start no more threads.
      IS_CLAIMED.set(false);
    }
  }

  private static void warmUpJvm(GridConfig config, EmbeddedGrid member) {
    boolean isComplete = false;
    try {
      if (config.isOwnPartitions()) {
        PlannerWarmUp.planFailover();
      }
      if (config.isWarmUp()) {
        WarmUpGate gate = new WarmUpGate(member::countUpdates, createCpuLoadMeter());
        isComplete = new WarmUp(config, member, gate).runAttempts();
        if (isComplete) {
          releaseCompilerMemory(gate);
        }
      }
    } catch (InterruptedException _) {
      // The member is closing.
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      if (member.isRunning() && !Thread.interrupted()) {
        LOGGER.log(Level.WARNING, "the warm-up has failed; the member is not affected", failure);
      }
    } finally {
      IS_CLAIMED.set(isComplete);
    }
  }

  /** A container's quota and the current thread's affinity can each be the tighter limit. */
  private static DoubleSupplier createCpuLoadMeter() {
    OperatingSystemMXBean system =
        (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    CoreLoadMeter allowedCores =
        new CoreLoadMeter(CoreLoadMeter.KERNEL_STATISTICS_FILE, ThreadScheduling.getAllowedCores());
    return () -> Math.max(system.getCpuLoad(), allowedCores.sampleLoad());
  }

  /** The compilers leave over 100 MiB of free native memory behind. */
  private static void releaseCompilerMemory(WarmUpGate gate) throws InterruptedException {
    Thread.sleep(COMPILER_MEMORY_RETENTION_MS);
    gate.sampleLoad();
    if (!gate.isMemberBusy()) {
      NativeHeap.trimFreePages();
    }
  }

  /** Returns whether no further warm-up is needed. */
  boolean runAttempts() throws IOException, InterruptedException {
    Path parent = config.getSharedMemoryDirectory();
    int maxConcurrentCount =
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_WARM_UP);
    long deadlineNs = System.nanoTime() + START_TIMEOUT_NS;
    for (int attemptCount = 0;
        attemptCount < MAX_ATTEMPT_COUNT && System.nanoTime() - deadlineNs < 0; ) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(START_INTERVAL_MS) + START_INTERVAL_MS / 2);
      gate.sampleLoad();
      if (!member.isRunning() || gate.isMemberWarm()) {
        return gate.isMemberWarm();
      }
      if (gate.isStartAllowed(isPrimary())
          && parent.toFile().getUsableSpace() >= MIN_FREE_SHARED_BYTES) {
        try (ScratchDirectory directory =
            ScratchDirectory.tryAcquire(parent.resolve("stategrid-warm-up"), maxConcurrentCount)) {
          if (directory != null) {
            attemptCount++;
            if (runAttempt(directory)) {
              LOGGER.log(
                  Level.INFO,
                  "the warm-up has ended after {0} ms",
                  NANOSECONDS.toMillis(durationNs));
              return true;
            }
          }
        }
      }
    }
    LOGGER.log(
        Level.INFO,
        "the warm-up is skipped: it needs idle cores, a member with a light load, and 1 GiB free in"
            + " shared_memory_directory={0}",
        parent);
    return true;
  }

  private boolean isPrimary() {
    ClusterStatus status = member.getClusterStatus();
    return status.partitions().stream()
        .anyMatch(partition -> partition.primaryMemberId() == status.localMemberId());
  }

  /** Returns false if the real member's load or its end has interrupted the attempt. */
  private boolean runAttempt(ScratchDirectory directory) throws IOException, InterruptedException {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    if (compiler == null) {
      return true;
    }
    try (WarmUpCluster cluster = WarmUpCluster.start(config, directory)) {
      WarmUpLoad load = new WarmUpLoad(cluster.getMembers());
      long intervalNs = 0;
      long compilationMs = compiler.getTotalCompilationTime();
      while (durationNs < MAX_DURATION_NS) {
        gate.sampleLoad();
        if (!member.isRunning() || gate.isMemberBusy()) {
          return false;
        }
        durationNs += LOAD_INTERVAL_NS;
        if (gate.isMachineBusy()) {
          NANOSECONDS.sleep(LOAD_INTERVAL_NS);
          continue;
        }
        load.run(LOAD_INTERVAL_NS);
        intervalNs += LOAD_INTERVAL_NS;
        if (intervalNs >= IDLE_INTERVAL_NS) {
          long previousMs = compilationMs;
          compilationMs = compiler.getTotalCompilationTime();
          if (load.isComplete()
              && MILLISECONDS.toNanos(compilationMs - previousMs)
                  < IDLE_COMPILER_SHARE * intervalNs) {
            break;
          }
          intervalNs = 0;
        }
      }
      return true;
    }
  }
}
