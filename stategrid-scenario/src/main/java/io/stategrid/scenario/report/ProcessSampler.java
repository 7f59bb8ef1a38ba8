package io.stategrid.scenario.report;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.stategrid.MemberStatistics;
import io.stategrid.internal.platform.ThreadScheduling;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Samples the resources that a process and its member use. One thread may call it. */
public final class ProcessSampler {
  private static final System.Logger LOG = System.getLogger(ProcessSampler.class.getName());
  private static final String GRID_THREAD_PREFIX = "stategrid-";
  private static final String RESIDENT_FIELD = "VmRSS:";

  /** Listing the data directory allocates, so its size is reused for this many intervals. */
  private static final int INTERVALS_PER_DISK_SAMPLE = 5;

  private final Supplier<MemberStatistics> statisticsSupplier;
  private final Path dataDirectory;
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final long[] gridThreadIds = findThreadIds(GRID_THREAD_PREFIX);
  private final long[] agentThreadIds = findThreadIds(ThreadScheduling.AGENT_THREAD_NAME);
  private Usage usage;
  private Map<String, Long> counters = Map.of();
  private int primaryCount = -1;
  private int gaugeSampleCount;
  private long diskBytes;

  private record Usage(long timeNs, long cpuNs, long gridCpuNs, long agentAllocatedBytes) {}

  /** Creates a sampler for a member that has started. */
  public ProcessSampler(Supplier<MemberStatistics> statisticsSupplier, Path dataDirectory) {
    this.statisticsSupplier = statisticsSupplier;
    this.dataDirectory = dataDirectory;
    usage = measureUsage();
  }

  /** Returns the grid's counters at the last sample. */
  Map<String, Long> getCounters() {
    return counters;
  }

  /** Discards the usage since the last sample. */
  void skipUsage() {
    usage = measureUsage();
  }

  /** Adds the usage since the last sample to {@code target}. */
  void sampleUsage(Measurements target) {
    Usage previous = usage;
    usage = measureUsage();
    sampleStatistics(target);
    target.addCount(Count.CPU_NS, usage.cpuNs() - previous.cpuNs());
    // The sums over threads decrease when a thread ends.
    target.addCount(
        Count.AGENT_ALLOCATED_BYTES,
        Math.max(0, usage.agentAllocatedBytes() - previous.agentAllocatedBytes()));
    boolean isOwner = primaryCount > 0;
    target.addCount(
        isOwner ? Count.OWNER_CPU_NS : Count.NON_OWNER_CPU_NS,
        Math.max(0, usage.gridCpuNs() - previous.gridCpuNs()));
    target.addCount(
        isOwner ? Count.OWNER_ELAPSED_NS : Count.NON_OWNER_ELAPSED_NS,
        usage.timeNs() - previous.timeNs());
  }

  /** Adds the current sizes to {@code target}. Call it once per interval. */
  void sampleGauges(Measurements target) throws IOException {
    if (gaugeSampleCount++ % INTERVALS_PER_DISK_SAMPLE == 0) {
      diskBytes = sumFileLengths(dataDirectory.toFile());
    }
    target.addCount(Count.DISK_BYTES, diskBytes);
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(RESIDENT_FIELD)) {
        target.addCount(Count.RESIDENT_BYTES, 1024 * Long.parseLong(line.replaceAll("\\D", "")));
      }
    }
  }

  private void sampleStatistics(Measurements target) {
    try {
      MemberStatistics statistics = statisticsSupplier.get();
      if (!counters.isEmpty()) {
        target.addCount(
            Count.FAILOVERS, getFailoverCount(statistics.counters()) - getFailoverCount(counters));
      }
      counters = statistics.counters();
      if (statistics.releaseDelayNs() >= 0) {
        target.recordLatency(Latency.RELEASE_DELAY, statistics.releaseDelayNs(), 1);
      }
      if (primaryCount >= 0) {
        target.addCount(
            Count.PRIMARY_CHANGES, Math.max(0, statistics.primaryPartitionCount() - primaryCount));
      }
      primaryCount = statistics.primaryPartitionCount();
    } catch (RuntimeException e) {
      LOG.log(System.Logger.Level.DEBUG, "no statistics from a member that is leaving", e);
    }
  }

  private static long getFailoverCount(Map<String, Long> counters) {
    return counters.getOrDefault("cluster_failovers", 0L);
  }

  private Usage measureUsage() {
    return new Usage(
        System.nanoTime(),
        system.getProcessCpuTime(),
        Arrays.stream(threads.getThreadCpuTime(gridThreadIds)).sum(),
        Arrays.stream(threads.getThreadAllocatedBytes(agentThreadIds)).sum());
  }

  /** Uses {@link File}, for which a file that compaction has just deleted has length 0. */
  private static long sumFileLengths(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ProcessSampler::sumFileLengths).sum();
  }

  private static long[] findThreadIds(String namePrefix) {
    ThreadGroup group = Objects.requireNonNull(Thread.currentThread().getThreadGroup());
    Thread[] found = new Thread[2 * group.activeCount()];
    return Arrays.stream(found, 0, group.enumerate(found))
        .filter(thread -> thread.getName().startsWith(namePrefix))
        .mapToLong(Thread::threadId)
        .toArray();
  }
}
