package io.stategrid.scenario.worker;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.platform.ThreadPinner;
import io.stategrid.internal.platform.ThreadScheduling;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a worker's agent thread precedence over its other threads, and keeps them all on the cores
 * of its {@link CoreAssignment} as threads and roles change. At equal priority, an agent that
 * shares a core can wait for a whole scheduler tick, which makes its copies stale.
 */
final class ThreadPlacer {
  private static final long INTERVAL_NS = 50_000_000;
  private static final long MAX_POLLING_TICK_US = 1500;
  private static final int SCANS_PER_NEW_THREAD_CHECK = 20;
  private static final int LOAD_NICENESS_INCREMENT = 15;

  /** Above the load thread, so that the compiler finishes soon after a restart. */
  private static final int OTHER_NICENESS_INCREMENT = 10;

  /** These threads spend milliseconds in the kernel, where no agent can preempt them. */
  private static final String DISK_THREAD_PREFIX = "stategrid-log-";

  private static final int CORES_PER_DISK_CORE = 16;

  /** The cost of a primary role in backup roles. */
  private static final int PRIMARY_ROLE_WEIGHT = 3;

  private final CoreAssignment assignment;
  private final List<Integer> cores;
  private final List<Integer> backgroundCores;
  private final ThreadPinner pinner;
  private final int niceness = ThreadScheduling.getNiceness();

  private ThreadPlacer(CoreAssignment assignment, List<Integer> cores) {
    this.assignment = assignment;
    this.cores = cores;
    backgroundCores = cores.subList(assignment.firstBackgroundCore(), cores.size());
    pinner = new ThreadPinner(backgroundCores);
  }

  /** Moves a starting worker off the agents' cores. Returns null if the machine has too few. */
  static @Nullable ThreadPlacer create(WorkerSpec spec) {
    List<Integer> cores = ThreadScheduling.getAllowedCores();
    CoreAssignment assignment =
        CoreAssignment.find(
            spec.processIndex() % spec.machineProcessCount(),
            spec.machineProcessCount(),
            spec.scenario().topology().processesPerHost(),
            cores.size());
    if (assignment == null) {
      return null;
    }
    ThreadPlacer placer = new ThreadPlacer(assignment, cores);
    placer.pinner.pinCurrentThread(cores);
    placer.placeNewThreads();
    return placer;
  }

  /** Continues for a member that has started. The calling thread is the load thread. */
  void start(Grid grid) {
    grid.getStatistics(); // Returns once the agent thread runs, and so has its name.
    if (isPinning()) {
      int loadThreadId = ThreadScheduling.getCurrentThreadId();
      Thread.ofPlatform().name("placer").daemon().start(() -> run(grid, loadThreadId));
      pinner.pinCurrentThread(List.of(cores.get(assignment.loadCore())));
    } else {
      placeNewThreads();
      pinner.pinCurrentThread(cores);
      ThreadScheduling.setNiceness(0, niceness + LOAD_NICENESS_INCREMENT);
    }
  }

  /** Returns the number of cores that this worker has for reader threads. */
  int getReaderCoreCount() {
    return assignment.readerCores().size();
  }

  /** Pins the calling thread as the reader thread {@code readerIndex}. */
  void placeReaderThread(int readerIndex) {
    pinner.pinCurrentThread(List.of(cores.get(assignment.readerCores().get(readerIndex))));
    ThreadScheduling.setNiceness(0, niceness + LOAD_NICENESS_INCREMENT);
  }

  boolean isPinning() {
    return assignment.loadCore() != CoreAssignment.ANY_CORE;
  }

  private void run(Grid grid, int loadThreadId) {
    ClusterStatus previousStatus = null;
    for (long scan = 0; ; scan++) {
      if (scan % SCANS_PER_NEW_THREAD_CHECK == 0) {
        placeNewThreads();
        previousStatus = null; // The tick can change without the status.
      }
      ClusterStatus status = grid.getClusterStatus();
      if (!status.equals(previousStatus)) {
        previousStatus = status;
        boolean holdsReplicas = computeRoleWeight(status, status.localMemberId()) > 0;
        int core =
            holdsReplicas && isBusiestOnHost(status)
                ? assignment.ownerCore()
                : assignment.agentCore();
        boolean wouldStarveLoad = holdsReplicas && core == assignment.loadCore() && mayPoll(grid);
        pinner.pinAgent(wouldStarveLoad ? backgroundCores : List.of(cores.get(core)));
        // A load thread of low priority can wait 100 ms behind a kernel thread, and a safepoint
        // then stops the agent for as long. Only a privileged worker can undo an increment.
        int increment = core == assignment.loadCore() ? LOAD_NICENESS_INCREMENT : 0;
        ThreadScheduling.setNiceness(loadThreadId, niceness + increment);
      }
      LockSupport.parkNanos(INTERVAL_NS);
    }
  }

  /**
   * With short ticks, a primary's agent that is pinned to one core occupies it. The limit has a
   * margin over that of the grid, because the tick varies.
   */
  private static boolean mayPoll(Grid grid) {
    return grid.getStatistics().counters().getOrDefault("tick_interval_us", 0L)
        < MAX_POLLING_TICK_US;
  }

  private void placeNewThreads() {
    pinner.pinNewThreads((name, threadId) -> {
      ThreadScheduling.setNiceness(threadId, niceness + OTHER_NICENESS_INCREMENT);
      int diskCoreCount = cores.size() / CORES_PER_DISK_CORE;
      if (name.startsWith(DISK_THREAD_PREFIX) && diskCoreCount > 0 && isPinning()) {
        ThreadScheduling.setAllowedCores(
            threadId, cores.subList(cores.size() - diskCoreCount, cores.size()));
      }
    });
  }

  /** Selects one owner of a host, which has two during a handover, for its one owner core. */
  static boolean isBusiestOnHost(ClusterStatus status) {
    return status.members().stream()
        .filter(MemberInfo::isUp)
        .collect(
            Collectors.toMap(
                MemberInfo::hostName,
                MemberInfo::memberId,
                BinaryOperator.maxBy(Comparator.comparingInt(id -> computeRoleWeight(status, id)))))
        .containsValue(status.localMemberId());
  }

  private static int computeRoleWeight(ClusterStatus status, long memberId) {
    int weight = 0;
    for (PartitionInfo partition : status.partitions()) {
      weight += partition.primaryMemberId() == memberId ? PRIMARY_ROLE_WEIGHT : 0;
      weight += partition.backupMemberIds().contains(memberId) ? 1 : 0;
    }
    return weight;
  }
}
