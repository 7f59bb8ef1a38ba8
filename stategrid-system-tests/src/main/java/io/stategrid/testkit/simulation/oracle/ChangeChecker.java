package io.stategrid.testkit.simulation.oracle;

import io.stategrid.ChangeListener;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.testkit.simulation.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the events of one subscription against the executions: no gap, no repeat, no part of an
 * update, and nothing before its release. Later reads of the process must include each event.
 */
public final class ChangeChecker implements ChangeListener<Cell> {
  /** The subscriber's rows of one routing key. */
  private static final class Mirror {
    final @Nullable Execution[] writers = new Execution[Slot.ALL.size()];
    final long[] versions = new long[Slot.ALL.size()];

    /** The last execution whose write was delivered as a change. */
    @Nullable Execution lastWriter;
  }

  private final Scheduler scheduler;
  private final ExecutionTree executions;
  private final Map<Long, KeyHistory> histories;
  private final Observer observer;
  private final List<Slot> slots;
  private final Consumer<String> eventCounter;
  private final Map<KeyHistory, Mirror> mirrors = new HashMap<>();
  private final Map<Integer, Long> versionsByPartition = new HashMap<>();
  private final Set<Integer> streamingPartitionIds = new HashSet<>();

  /** The writer of the update that is being delivered; null if it has only deleted so far. */
  private @Nullable Execution currentWriter;

  ChangeChecker(
      Scheduler scheduler,
      ExecutionTree executions,
      Map<Long, KeyHistory> histories,
      Observer observer,
      Table<Cell> table,
      Consumer<String> eventCounter) {
    this.scheduler = scheduler;
    this.executions = executions;
    this.histories = histories;
    this.observer = observer;
    this.eventCounter = eventCounter;
    slots = Slot.ALL.stream().filter(slot -> slot.table().equals(table)).toList();
  }

  @Override
  public void onSnapshotRow(long routingKey, Row<Cell> row) {
    finishUpdate();
    KeyHistory history = Objects.requireNonNull(histories.get(routingKey));
    if (streamingPartitionIds.contains(history.partitionId)) {
      throw createFailure(history, "a second snapshot has no overflow before it");
    }
    storeRow(history, row);
  }

  @Override
  public void onSnapshotEnd(int partitionId) {
    eventCounter.accept("snapshots");
    if (!streamingPartitionIds.add(partitionId)) {
      throw scheduler.recordFailure(observer + ": second snapshot of " + partitionId, null);
    }
  }

  @Override
  public void onChange(long routingKey, Row<Cell> row) {
    eventCounter.accept("changes");
    KeyHistory history = Objects.requireNonNull(histories.get(routingKey));
    long previousVersion = versionsByPartition.getOrDefault(history.partitionId, 0L);
    if (!streamingPartitionIds.contains(history.partitionId)
        || row.getVersion() < previousVersion) {
      throw createFailure(
          history, "version=%d follows version=%d".formatted(row.getVersion(), previousVersion));
    }
    if (currentWriter != null
        && (currentWriter.version != row.getVersion() || !currentWriter.history.equals(history))) {
      finishUpdate();
    }
    Execution writer = storeRow(history, row);
    currentWriter = writer == null ? currentWriter : writer;
  }

  @Override
  public void onOverflow(int partitionId) {
    finishUpdate();
    eventCounter.accept("overflows");
    if (!streamingPartitionIds.remove(partitionId)) {
      throw scheduler.recordFailure(observer + ": second overflow of " + partitionId, null);
    }
    mirrors.keySet().removeIf(history -> history.partitionId == partitionId);
    versionsByPartition.remove(partitionId);
  }

  /** Checks the last update of a poll, which must be whole. */
  public void finishUpdate() {
    Execution writer = currentWriter;
    if (writer == null) {
      return;
    }
    currentWriter = null;
    Mirror mirror = getMirror(writer.history);
    if (!hasState(mirror, writer)) {
      throw createFailure(writer.history, "the rows differ from those after " + writer);
    }
    // Before the first change, only the head row tells the version of the snapshot.
    int startDepth = mirror.lastWriter == null ? writer.depth : mirror.lastWriter.depth + 1;
    for (Execution skipped : writer.history.chain.subList(startDepth, writer.depth)) {
      if (slots.stream().anyMatch(slot -> skipped.equals(skipped.getWriter(slot)))) {
        throw createFailure(writer.history, "%s precedes %s".formatted(skipped, writer));
      }
    }
    mirror.lastWriter = writer;
  }

  /** Returns whether the subscriber has the rows of the last committed update. */
  public boolean hasLatestRows(long routingKey) {
    KeyHistory history = Objects.requireNonNull(histories.get(routingKey));
    return streamingPartitionIds.contains(history.partitionId)
        && hasState(getMirror(history), history.getTip());
  }

  private Mirror getMirror(KeyHistory history) {
    return mirrors.computeIfAbsent(history, _ -> new Mirror());
  }

  private boolean hasState(Mirror mirror, Execution state) {
    return slots.stream()
        .allMatch(slot -> Objects.equals(mirror.writers[slot.index()], state.getWriter(slot)));
  }

  /** Returns the row's writer. A delivery proves the release, as an acknowledgement does. */
  private @Nullable Execution storeRow(KeyHistory history, Row<Cell> row) {
    Slot slot = Slot.findSlot(slots, row);
    Mirror mirror = getMirror(history);
    if (row.getVersion() <= mirror.versions[slot.index()]) {
      throw createFailure(
          history, "slot=%d repeats version=%d".formatted(slot.index(), row.getVersion()));
    }
    mirror.versions[slot.index()] = row.getVersion();
    versionsByPartition.merge(history.partitionId, row.getVersion(), Math::max);
    observer.observeVersion(history.partitionId, row.getVersion());
    Execution writer = executions.findWriter(history, slot, row);
    mirror.writers[slot.index()] = writer;
    if (writer != null) {
      history.commit(writer, observer);
      writer.acknowledgementTimeNs = Math.min(writer.acknowledgementTimeNs, scheduler.getNowNs());
      if (slot.equals(Slot.HEAD) && mirror.lastWriter == null) {
        boolean isChange = streamingPartitionIds.contains(history.partitionId);
        mirror.lastWriter = isChange ? history.chain.getFirst() : writer;
      }
    }
    return writer;
  }

  private AssertionError createFailure(KeyHistory history, String detail) {
    return scheduler.recordFailure(
        "subscription (gap, repeat or partial update): %s, routingKey=%d: %s"
            .formatted(observer, history.routingKey, detail),
        null);
  }
}
