package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MICROSECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.ScanResult;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.VersionToken;
import io.stategrid.internal.listener.PartitionScan;
import io.stategrid.internal.listener.VersionWait;
import io.stategrid.internal.node.Node;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.SimulatedThread;
import io.stategrid.testkit.simulation.oracle.Cell;
import io.stategrid.testkit.simulation.oracle.ChangeChecker;
import io.stategrid.testkit.simulation.oracle.Observer;
import io.stategrid.testkit.simulation.oracle.Oracle;
import io.stategrid.testkit.simulation.oracle.Read;
import io.stategrid.testkit.simulation.oracle.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The threads of one process that subscribe, scan and wait for versions. */
final class ListenerThreads {
  private static final List<Slot> COPIED_SLOTS = Slot.ALL.subList(0, Slot.COPIED_COUNT);
  private static final List<Table<Cell>> TABLES =
      COPIED_SLOTS.stream().map(Slot::table).distinct().toList();
  private static final int SUBSCRIBER_COUNT = 2;
  private static final long POLL_INTERVAL_NS = 500 * MICROSECOND_NS;
  private static final long IDLE_INTERVAL_NS = 5 * MILLISECOND_NS;

  private final Workload workload;
  private final Oracle oracle;
  private final Node node;
  private final Observer observer;
  private final RandomSource random;
  private final LongConsumer reader;
  private final SimulatedThread scanThread;
  private final List<Subscriber> subscribers = new ArrayList<>();

  private @Nullable PartitionScan scan;
  private List<Read> scanReads = List.of();
  private @Nullable VersionWait versionWait;
  private VersionToken token = new VersionToken(0, 0);

  /** {@code reader} makes a checked read of a routing key, on the calling thread. */
  ListenerThreads(
      Workload workload,
      SimulatedProcess process,
      Observer observer,
      RandomSource random,
      BooleanSupplier hasJoined,
      LongConsumer reader) {
    this.workload = workload;
    this.oracle = workload.getOracle();
    this.node = process.getNode();
    this.observer = observer;
    this.random = random;
    this.reader = reader;
    for (int i = random.drawInt(0, SUBSCRIBER_COUNT); i > 0; i--) {
      Subscriber subscriber = new Subscriber();
      subscribers.add(subscriber);
      process.startThread(() -> hasJoined.getAsBoolean() ? subscriber.runStep() : IDLE_INTERVAL_NS);
    }
    scanThread =
        process.startThread(() -> hasJoined.getAsBoolean() ? runScanStep() : IDLE_INTERVAL_NS);
    process.startThread(() -> hasJoined.getAsBoolean() ? runWaitStep() : IDLE_INTERVAL_NS);
  }

  /** Returns what has yet to end, after the last update, or null. */
  @Nullable String findUnfinishedWork() {
    if (scan != null || versionWait != null) {
      return observer + " still waits for a scan or a version";
    }
    return subscribers.stream().allMatch(Subscriber::hasLatestRows)
        ? null
        : observer + " has a subscription without the final state";
  }

  private boolean isLoadRunning() {
    return workload.getPhase() == Workload.Phase.LOAD;
  }

  private OptionalLong drawRoutingKeyFilter() {
    return random.drawBoolean(0.5)
        ? OptionalLong.of(random.drawElement(workload.getRoutingKeys()))
        : OptionalLong.empty();
  }

  private long runScanStep() {
    if (scan == null && isLoadRunning()) {
      OptionalLong filter = drawRoutingKeyFilter();
      int partitionId =
          node.getPartitionId(filter.orElse(random.drawElement(workload.getRoutingKeys())));
      scanReads =
          workload.getRoutingKeys().stream()
              .filter(key -> filter.orElse(key) == key && node.getPartitionId(key) == partitionId)
              .map(key -> oracle.beginRead(observer, key, COPIED_SLOTS))
              .toList();
      scan = node.getListenerAgent().startScan(partitionId, filter, List.copyOf(TABLES), () -> {});
      if (random.drawBoolean(0.03)) {
        // The copy changes, forgets old versions or is replaced in the middle of the scan.
        long pauseNs = random.drawLogUniform(10 * MILLISECOND_NS, SECOND_NS);
        scanThread.interruptAfter(random.drawInt(1, 30), () -> scanThread.pause(pauseNs));
      }
    }
    if (scan != null) {
      ScanResult result = scan.tryComplete();
      if (result == null) {
        return random.drawDelayNs(POLL_INTERVAL_NS);
      }
      oracle.completeScan(scanReads, result, scan.getPassCount());
      scan.close();
      scan = null;
    }
    return random.drawDelayNs(IDLE_INTERVAL_NS);
  }

  private long runWaitStep() {
    if (versionWait == null && isLoadRunning()) {
      token = oracle.createToken(random.drawElement(workload.getRoutingKeys()));
      versionWait = node.getListenerAgent().startVersionWait(token);
    }
    if (versionWait != null) {
      if (!versionWait.isVisible()) {
        return random.drawDelayNs(POLL_INTERVAL_NS);
      }
      versionWait = null;
      oracle.completeVersionWait(observer, token);
      reader.accept(token.routingKey());
    }
    return random.drawDelayNs(IDLE_INTERVAL_NS);
  }

  /** A thread that replaces its subscription at random times, and sometimes neglects it. */
  private final class Subscriber {
    private @Nullable Subscription<Cell> subscription;
    private @Nullable ChangeChecker checker;
    private OptionalLong filter = OptionalLong.empty();
    private long endTimeNs;

    long runStep() {
      long nowNs = workload.getScheduler().getNowNs();
      if (subscription != null && nowNs > endTimeNs && isLoadRunning()) {
        subscription.close();
        subscription = null;
        return random.drawLogUniform(MICROSECOND_NS, 100 * MILLISECOND_NS);
      }
      if (subscription == null || checker == null) {
        Table<Cell> table = random.drawElement(TABLES);
        filter = drawRoutingKeyFilter();
        checker = oracle.createChangeChecker(observer, table);
        subscription =
            node.getListenerAgent().subscribe(table, filter, Subscription.MIN_BUFFER_SIZE);
        endTimeNs = nowNs + random.drawLogUniform(30 * MILLISECOND_NS, 10 * SECOND_NS);
      }
      if (subscription.poll(checker) > 0) {
        checker.finishUpdate();
        if (isLoadRunning() && random.drawBoolean(0.3)) {
          reader.accept(filter.orElse(random.drawElement(workload.getRoutingKeys())));
        }
      }
      return random.drawBoolean(0.005)
          ? random.drawLogUniform(MILLISECOND_NS, 500 * MILLISECOND_NS)
          : random.drawDelayNs(POLL_INTERVAL_NS);
    }

    boolean hasLatestRows() {
      ChangeChecker current = checker;
      return subscription != null
          && current != null
          && subscription.hasAllSnapshots()
          && workload.getRoutingKeys().stream()
              .filter(key -> filter.orElse(key) == key)
              .allMatch(current::hasLatestRows);
    }
  }
}
