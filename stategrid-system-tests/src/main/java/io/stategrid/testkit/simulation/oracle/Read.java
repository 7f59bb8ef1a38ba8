package io.stategrid.testkit.simulation.oracle;

import io.stategrid.testkit.simulation.Scheduler;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read: the constraints that held when it started, and the rows that it returned. */
public final class Read {
  final Observer observer;
  final KeyHistory history;
  final List<Slot> slots;
  final long startTimeNs;

  /** The highest version of the partition that the process had seen before the read. */
  final long minimumVersion;

  /** The process's last read of the routing key that had completed before this one started. */
  final @Nullable Read previous;

  /** For each of {@link #slots}, the execution that wrote the returned value; null if absent. */
  final @Nullable Execution[] writers;

  boolean isLocal;
  long endTimeNs;

  /** The depth of the oldest state that explains the read; assigned by the final check. */
  int depth;

  Read(Observer observer, KeyHistory history, List<Slot> slots, long startTimeNs) {
    this.observer = observer;
    this.history = history;
    this.slots = slots;
    this.startTimeNs = startTimeNs;
    this.minimumVersion = observer.highestVersionByPartition.get(history.partitionId);
    this.previous = observer.lastReadByRoutingKey.get(history.routingKey);
    this.writers = new Execution[slots.size()];
  }

  @Override
  public String toString() {
    return "%s read by %s of routingKey=%d slots=%s from %s to %s, which returned %s"
        .formatted(
            isLocal ? "local" : "forwarded",
            observer,
            history.routingKey,
            slots.stream().map(Slot::index).toList(),
            Scheduler.formatTime(startTimeNs),
            Scheduler.formatTime(endTimeNs),
            Arrays.toString(writers));
  }
}
