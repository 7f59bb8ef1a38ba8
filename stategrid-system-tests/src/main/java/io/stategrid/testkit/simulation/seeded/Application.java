package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MICROSECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.node.Node;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.oracle.Behavior;
import io.stategrid.testkit.simulation.oracle.Behavior.Kind;
import io.stategrid.testkit.simulation.oracle.Cell;
import io.stategrid.testkit.simulation.oracle.Command;
import io.stategrid.testkit.simulation.oracle.Observer;
import io.stategrid.testkit.simulation.oracle.Oracle;
import io.stategrid.testkit.simulation.oracle.Read;
import io.stategrid.testkit.simulation.oracle.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The threads of one running process: one that owns an update session, and two readers. */
final class Application {
  private static final List<Slot> COPIED_SLOTS = Slot.ALL.subList(0, Slot.COPIED_COUNT);
  private static final long POLL_INTERVAL_NS = 400 * MICROSECOND_NS;

  /** A process of a large cluster submits seconds apart, but must notice the next phase soon. */
  private static final long MAX_SLEEP_NS = 50 * MILLISECOND_NS;

  private static final int READER_COUNT = 2;
  private static final int STEPS_PER_BATCH = 4;
  private static final int BATCH_KEY_COUNT = 3;
  private static final int HOT_KEY_COUNT = 3;

  private final Workload workload;
  private final Scheduler scheduler;
  private final Oracle oracle;
  private final Parameters parameters;
  private final RandomSource random;
  private final SimulatedProcess process;
  private final Node node;
  private final Observer observer;
  private final UpdateSession session;
  private final Processor<Command, Cell> processor;
  private final Value<Command> arguments;
  private final Long2LongHashMap routingKeysByOperationId = new Long2LongHashMap(Long.MIN_VALUE);
  private final Map<Long, Runnable> latencyTimersByOperationId = new HashMap<>();
  private final Set<Long> unwrittenRoutingKeys;
  private final Set<Long> unreadRoutingKeys;
  private final @Nullable ListenerThreads listenerThreads;

  /** As in a row handle, these rows outlive reloads, failovers and deletes. */
  private final Map<Long, Row<Cell>> keptRows = new HashMap<>();

  private long nextSubmitTimeNs;
  private int forwardedReadCount;
  private int readerStepCount;
  private boolean hasJoined;
  private boolean isBurstRequested;

  Application(Workload workload, SimulatedProcess process, RandomSource random) {
    this.workload = workload;
    this.scheduler = workload.getScheduler();
    this.oracle = workload.getOracle();
    this.parameters = workload.getParameters();
    this.random = random;
    this.process = process;
    this.node = process.getNode();
    this.observer = new Observer(process.toString(), process.getHost().getClock());
    this.session = node.openSession(random.drawElement(List.of(4, 16, 64)));
    this.processor = oracle.createProcessor(process.getHost().getClock());
    this.arguments = processor.getArgumentSchema().newValue();
    this.unwrittenRoutingKeys = new LinkedHashSet<>(workload.getRoutingKeys());
    this.unreadRoutingKeys = new LinkedHashSet<>(workload.getRoutingKeys());
    process.startThread(this::runSessionStep);
    CopySwitchProbe.attach(process, scheduler, random, this::readHotKeys);
    for (int i = 0; i < READER_COUNT; i++) {
      process.startThread(this::runReaderStep);
    }
    listenerThreads =
        workload.hasListeners() && random.drawBoolean(0.4)
            ? new ListenerThreads(
                workload,
                process,
                observer,
                random,
                this::hasJoined,
                key -> readRows(key, Slot.ALL.subList(0, Slot.COPIED_COUNT), 0.5))
            : null;
  }

  /** Returns what this process has yet to do in the workload's phase, or null. */
  @Nullable String findUnfinishedWork() {
    if (session.getInFlightCount() > 0 || forwardedReadCount > 0) {
      return observer + " still waits for an update or a forwarded read";
    }
    return switch (workload.getPhase()) {
      case LOAD, DRAIN -> null;
      case FINAL_WRITES -> unwrittenRoutingKeys.isEmpty() ? null : observer + " cannot update";
      case FINAL_READS ->
          unreadRoutingKeys.isEmpty()
              ? findUnfinishedListener()
              : observer + " cannot read the final state";
    };
  }

  private @Nullable String findUnfinishedListener() {
    return listenerThreads == null ? null : listenerThreads.findUnfinishedWork();
  }

  void requestBurst() {
    isBurstRequested = true;
  }

  private void readHotKeys() {
    if (hasJoined && workload.getPhase() == Workload.Phase.LOAD) {
      workload.getRoutingKeys().stream()
          .limit(HOT_KEY_COUNT)
          .forEach(routingKey -> readRows(routingKey, List.of(Slot.HEAD), 0));
    }
  }

  /** An application gets its grid only after the join has completed. */
  private boolean hasJoined() {
    hasJoined = hasJoined || node.isReady();
    return hasJoined;
  }

  private long runSessionStep() {
    if (!hasJoined()) {
      return 2 * MILLISECOND_NS;
    }
    session.poll(this::completeUpdate);
    if (workload.getPhase() == Workload.Phase.FINAL_WRITES && session.getInFlightCount() == 0) {
      unwrittenRoutingKeys.forEach(key -> submitUpdate(key, drawBehavior(Kind.WRITE)));
    }
    if (workload.getPhase() != Workload.Phase.LOAD) {
      return MILLISECOND_NS;
    }
    if (isBurstRequested) {
      isBurstRequested = false;
      submitBurst();
    }
    if (scheduler.getNowNs() >= nextSubmitTimeNs) {
      int burstLength = random.drawBoolean(0.8) ? 1 : random.drawInt(2, 12);
      for (int i = 0; i < burstLength; i++) {
        submitUpdate(drawRoutingKey(), drawBehavior(drawKind()));
      }
      nextSubmitTimeNs =
          scheduler.getNowNs() + drawIntervalNs(parameters.updatesPerSecond(), burstLength);
    }
    return session.getInFlightCount() > 0
        ? random.drawDelayNs(POLL_INTERVAL_NS)
        : Math.min(nextSubmitTimeNs - scheduler.getNowNs(), MAX_SLEEP_NS);
  }

  /** The rows have a length at which some sections of the frame are conflated, and some are not. */
  private void submitBurst() {
    long routingKey = drawRoutingKey();
    for (int i = random.drawInt(8, 14); i > 0; i--) {
      int writeMask = 1 << random.drawElement(Slot.ALL).index();
      int paddingLength = random.drawBoolean(0.6) ? 700 : 0;
      submitUpdate(routingKey, new Behavior(Kind.WRITE, writeMask, 0, paddingLength));
    }
  }

  private void submitUpdate(long routingKey, Behavior behavior) {
    Command command = oracle.beginUpdate(observer, routingKey, behavior);
    arguments.set(command);
    if (session.trySubmit(processor, routingKey, arguments, command.operationId())) {
      routingKeysByOperationId.put(command.operationId(), routingKey);
      latencyTimersByOperationId.put(command.operationId(), workload.startLatencyTimer(process));
    } else {
      oracle.refuseUpdate(command);
    }
  }

  private void completeUpdate(Completion completion) {
    long routingKey = routingKeysByOperationId.remove(completion.getCorrelationId());
    oracle.completeUpdate(completion);
    Objects.requireNonNull(latencyTimersByOperationId.remove(completion.getCorrelationId())).run();
    if (completion.getOutcome() != Outcome.APPLIED) {
      return;
    }
    if (workload.getPhase() == Workload.Phase.FINAL_WRITES) {
      unwrittenRoutingKeys.remove(routingKey);
    } else if (workload.getPhase() == Workload.Phase.LOAD) {
      workload.onAcknowledgement(node.getPartitionId(routingKey));
      if (random.drawBoolean(0.5)) {
        readRows(routingKey, List.of(Slot.HEAD), 0.3);
      }
    }
  }

  private long runReaderStep() {
    if (hasJoined() && workload.getPhase() == Workload.Phase.LOAD) {
      long routingKey = drawRoutingKey();
      readRows(routingKey, drawSlots(), 0.15);
      // A second read at once exposes a read time that moves backwards.
      readRows(random.drawBoolean(0.5) ? routingKey : drawRoutingKey(), drawSlots(), 0);
      if (++readerStepCount % STEPS_PER_BATCH == 0) {
        readBatch(routingKey);
      } else if (readerStepCount % STEPS_PER_BATCH == 1) {
        readKeptRow(routingKey);
      }
      return drawIntervalNs(parameters.readsPerSecond(), 2 * READER_COUNT);
    }
    if (workload.getPhase() == Workload.Phase.FINAL_READS && forwardedReadCount == 0) {
      double forwardingRate = workload.isLocalReadExpected() ? 0 : 1;
      List.copyOf(unreadRoutingKeys).forEach(key -> readRows(key, COPIED_SLOTS, forwardingRate));
    }
    return random.drawDelayNs(MILLISECOND_NS);
  }

  private void readRows(long routingKey, List<Slot> slots, double forwardingRate) {
    List<Row<Cell>> rows = new ArrayList<>(slots.size());
    slots.forEach(slot -> rows.add(slot.newRow()));
    Row<?>[] rowArray = rows.toArray(new Row<?>[0]);
    Read read = oracle.beginRead(observer, routingKey, slots);
    ReadStatus status =
        rowArray.length == 1
            ? node.getLocalReads().tryRead(routingKey, rowArray[0])
            : node.getLocalReads().tryRead(routingKey, rowArray);
    if (status == ReadStatus.PRESENT || status == ReadStatus.ABSENT) {
      oracle.completeRead(read, status, rows, true);
      recordFinalRead(routingKey, read);
    } else if (random.drawBoolean(forwardingRate)) {
      forwardRead(routingKey, slots, rows, rowArray);
    }
  }

  private void readKeptRow(long routingKey) {
    Slot slot = COPIED_SLOTS.get(Math.floorMod(routingKey, COPIED_SLOTS.size()));
    Row<Cell> row = keptRows.computeIfAbsent(routingKey, _ -> slot.newRow());
    Read read = oracle.beginRead(observer, routingKey, List.of(slot));
    ReadStatus status = node.getLocalReads().tryRead(routingKey, row);
    if (status != ReadStatus.STALE) {
      oracle.completeRead(read, status, List.of(row), true);
    }
  }

  /** Reads {@code firstRoutingKey} and its successors in one call; the oracle checks each one. */
  private void readBatch(long firstRoutingKey) {
    record KeyRead(Read read, int startIndex, int endIndex) {}
    List<Long> allKeys = workload.getRoutingKeys();
    List<KeyRead> keyReads = new ArrayList<>();
    List<Row<Cell>> rows = new ArrayList<>();
    long[] routingKeys = new long[BATCH_KEY_COUNT * COPIED_SLOTS.size()];
    for (int i = 0; i < BATCH_KEY_COUNT; i++) {
      long routingKey = allKeys.get((allKeys.indexOf(firstRoutingKey) + i) % allKeys.size());
      List<Slot> slots =
          (readerStepCount + i) % BATCH_KEY_COUNT == 0 ? COPIED_SLOTS : List.of(Slot.HEAD);
      keyReads.add(
          new KeyRead(
              oracle.beginRead(observer, routingKey, slots),
              rows.size(),
              rows.size() + slots.size()));
      for (Slot slot : slots) {
        routingKeys[rows.size()] = routingKey;
        rows.add(slot.newRow());
      }
    }
    ReadStatus[] statuses = new ReadStatus[rows.size()];
    var _ =
        node.getLocalReads()
            .tryReadBatch(routingKeys, rows.toArray(new Row<?>[0]), statuses, rows.size());
    for (KeyRead keyRead : keyReads) {
      List<ReadStatus> keyStatuses =
          List.of(statuses).subList(keyRead.startIndex(), keyRead.endIndex());
      ReadStatus status =
          keyStatuses.contains(ReadStatus.PRESENT) ? ReadStatus.PRESENT : keyStatuses.getFirst();
      if (status != ReadStatus.STALE) {
        oracle.completeRead(
            keyRead.read(), status, rows.subList(keyRead.startIndex(), keyRead.endIndex()), true);
      }
    }
  }

  private void forwardRead(
      long routingKey, List<Slot> slots, List<Row<Cell>> rows, Row<?>[] array) {
    Read read = oracle.beginRead(observer, routingKey, slots);
    forwardedReadCount++;
    var _ =
        node.forwardRead(routingKey, array)
            .thenAccept(status -> {
              forwardedReadCount--;
              oracle.completeRead(read, status, rows, false);
              recordFinalRead(routingKey, read);
            })
            .exceptionally(error -> {
              throw scheduler.recordFailure(observer + ": a forwarded read failed", error);
            });
  }

  private void recordFinalRead(long routingKey, Read read) {
    if (workload.getPhase() == Workload.Phase.FINAL_READS && oracle.isLatest(read)) {
      unreadRoutingKeys.remove(routingKey);
    }
  }

  /** Returns the time in which this process's share of {@code ratePerSecond} gives the count. */
  private long drawIntervalNs(long ratePerSecond, int operationCount) {
    return random.drawDelayNs(
        SECOND_NS * operationCount * parameters.getProcessCount() / ratePerSecond);
  }

  /** Favors the first routing keys, so that some are hot and some are quiet for long. */
  private long drawRoutingKey() {
    List<Long> routingKeys = workload.getRoutingKeys();
    return routingKeys.get(random.drawInt(0, random.drawInt(0, routingKeys.size() - 1)));
  }

  private List<Slot> drawSlots() {
    return switch (random.drawInt(0, 9)) {
      case 0, 1, 2, 3 -> List.of(Slot.HEAD);
      case 4, 5 -> List.of(random.drawElement(COPIED_SLOTS));
      case 6, 7 -> List.of(random.drawElement(COPIED_SLOTS), random.drawElement(COPIED_SLOTS));
      case 8 -> List.of(Slot.HEAD, random.drawElement(Slot.ALL));
      default -> COPIED_SLOTS;
    };
  }

  private Kind drawKind() {
    if (random.drawBoolean(0.88)) {
      return Kind.WRITE;
    }
    return random.drawBoolean(0.7)
        ? random.drawElement(List.of(Kind.READ_ONLY, Kind.REJECT))
        : random.drawElement(List.of(Kind.values()));
  }

  private Behavior drawBehavior(Kind kind) {
    // At most three padded rows, which always fit in one update.
    return new Behavior(
        kind, drawSlotMask(3), drawSlotMask(2), random.drawInt(0, parameters.maxPaddingLength()));
  }

  private int drawSlotMask(int maxSlotCount) {
    int mask = 0;
    for (int i = random.drawInt(0, maxSlotCount); i > 0; i--) {
      mask |= 1 << random.drawElement(Slot.ALL).index();
    }
    return mask;
  }
}
