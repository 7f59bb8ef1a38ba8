package io.stategrid.scenario.report;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.stategrid.MemberProblem;
import io.stategrid.MemberStatistics;
import io.stategrid.internal.copy.StaleReason;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Samples the resources that a process and its member use. One thread may call it. */
public final class ProcessSampler {
  private static final System.Logger LOG = System.getLogger(ProcessSampler.class.getName());

  /** Listing the data directory allocates, so its size is reused for this many intervals. */
  private static final int INTERVALS_PER_DISK_SAMPLE = 5;

  /** Each sample of the mapped files takes milliseconds, so the processes take turns. */
  private static final int INTERVALS_PER_MAPPING_SAMPLE = 10;

  private final Supplier<MemberStatistics> statisticsSupplier;
  private final Path dataDirectory;
  private final ProcFiles procFiles = new ProcFiles();
  private final long mappingSampleIndex =
      ProcessHandle.current().pid() % INTERVALS_PER_MAPPING_SAMPLE;
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final Measurements discarded = new Measurements();
  private Usage usage = new Usage(0, 0, 0, 0);
  private Map<String, Long> counters = Map.of();
  private int primaryCount;
  private int gaugeSampleCount;
  private long diskBytes;
  private long sharedBytes = -1;

  private record Usage(
      long timeNs, long cpuNs, long gridAllocatedBytes, long applicationAllocatedBytes) {}

  /** Creates a sampler for a member that has started. */
  public ProcessSampler(Supplier<MemberStatistics> statisticsSupplier, Path dataDirectory) {
    this.statisticsSupplier = statisticsSupplier;
    this.dataDirectory = dataDirectory;
    sampleUsage(discarded);
  }

  /** Returns the grid's counters at the last sample. */
  Map<String, Long> getCounters() {
    return counters;
  }

  /** Discards the usage since the last sample. */
  void skipUsage() throws IOException {
    if (sharedBytes < 0) {
      sharedBytes = procFiles.readSharedBytes();
    }
    sampleUsage(discarded);
  }

  /** Samples a primary's release delay within an interval. Other members are not woken for it. */
  void samplePrimary(Measurements target) {
    if (primaryCount > 0) {
      sampleStatistics(target);
    }
  }

  /** Adds the usage since the last sample to {@code target}, under the member's current role. */
  void sampleUsage(Measurements target) {
    sampleStatistics(target);
    Usage previous = usage;
    usage =
        new Usage(
            System.nanoTime(),
            system.getProcessCpuTime(),
            sumAllocatedBytes("stategrid-"),
            sumAllocatedBytes("main") + sumAllocatedBytes("reader-"));
    target.addCount(Count.CPU_NS, usage.cpuNs() - previous.cpuNs());
    // The sums over threads decrease when a thread ends.
    target.addCount(
        Count.AGENT_ALLOCATED_BYTES,
        Math.max(0, usage.gridAllocatedBytes() - previous.gridAllocatedBytes()));
    target.addCount(
        Count.APPLICATION_ALLOCATED_BYTES,
        Math.max(0, usage.applicationAllocatedBytes() - previous.applicationAllocatedBytes()));
    ThreadRole agentRole = getAgentRole();
    long gridCpuNs = procFiles.sampleThreads(target, agentRole);
    long elapsedNs = usage.timeNs() - previous.timeNs();
    boolean isOwner = agentRole == ThreadRole.OWNER_AGENT;
    target.addCount(isOwner ? Count.OWNER_CPU_NS : Count.NON_OWNER_CPU_NS, gridCpuNs);
    target.addCount(isOwner ? Count.OWNER_ELAPSED_NS : Count.NON_OWNER_ELAPSED_NS, elapsedNs);
    if (agentRole == ThreadRole.NO_ROLE_AGENT) {
      target.addCount(Count.NO_ROLE_CPU_NS, gridCpuNs);
      target.addCount(Count.NO_ROLE_ELAPSED_NS, elapsedNs);
    }
  }

  /** Adds the current sizes to {@code target}. Call it once per interval. */
  void sampleGauges(Measurements target) throws IOException {
    if (gaugeSampleCount++ % INTERVALS_PER_DISK_SAMPLE == 0) {
      diskBytes = sumFileLengths(dataDirectory.toFile());
    }
    target.addCount(Count.DISK_BYTES, diskBytes);
    if (sharedBytes < 0 || gaugeSampleCount % INTERVALS_PER_MAPPING_SAMPLE == mappingSampleIndex) {
      sharedBytes = procFiles.readSharedBytes();
    }
    target.addCount(Count.RESIDENT_BYTES, procFiles.readAnonymousBytes() + sharedBytes);
  }

  private ThreadRole getAgentRole() {
    if (primaryCount > 0) {
      return ThreadRole.OWNER_AGENT;
    }
    return counters.getOrDefault("is_relay", 0L) + counters.getOrDefault("copies_written", 0L) > 0
        ? ThreadRole.RELAY_AGENT
        : ThreadRole.NO_ROLE_AGENT;
  }

  private void sampleStatistics(Measurements target) {
    try {
      MemberStatistics statistics = statisticsSupplier.get();
      statistics.counters().forEach((name, value) -> addCounterIncrease(target, name, value));
      counters = statistics.counters();
      if (statistics.releaseDelayNs() >= 0) {
        target.recordLatency(Latency.RELEASE_DELAY, statistics.releaseDelayNs(), 1);
      }
      // A blocked agent reports no partitions, although it may keep them.
      if (statistics.problems().stream()
          .noneMatch(problem -> problem.kind() == MemberProblem.Kind.AGENT_BLOCKED)) {
        target.addCount(
            Count.PRIMARY_CHANGES, Math.max(0, statistics.primaryPartitionCount() - primaryCount));
        primaryCount = statistics.primaryPartitionCount();
      }
    } catch (RuntimeException e) {
      LOG.log(System.Logger.Level.DEBUG, "no statistics from a member that is leaving", e);
    }
  }

  private void addCounterIncrease(Measurements target, String name, long value) {
    if (name.equals("cluster_failovers")) {
      target.addCount(Count.FAILOVERS, value - counters.getOrDefault(name, 0L));
    } else if (name.startsWith(StaleReason.COUNTER_PREFIX)) {
      target.addStaleReads(
          name.substring(StaleReason.COUNTER_PREFIX.length()),
          value - counters.getOrDefault(name, 0L));
    }
  }

  /** Uses {@link File}, for which a file that compaction has just deleted has length 0. */
  private static long sumFileLengths(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ProcessSampler::sumFileLengths).sum();
  }

  private long sumAllocatedBytes(String threadNamePrefix) {
    ThreadGroup group = Objects.requireNonNull(Thread.currentThread().getThreadGroup());
    Thread[] found = new Thread[2 * group.activeCount()];
    return Arrays.stream(found, 0, group.enumerate(found))
        .filter(thread -> thread.getName().startsWith(threadNamePrefix))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
