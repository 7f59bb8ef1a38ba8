package io.stategrid.testkit.simulation.oracle;

import io.stategrid.testkit.simulation.HostClock;
import io.stategrid.testkit.simulation.Scheduler;
import java.util.Arrays;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** One run of a writing operation on some primary, and the state of the routing key after it. */
final class Execution {
  static final long UNKNOWN_VERSION = -1;
  static final long UNKNOWN_TIME = Long.MAX_VALUE;

  final long id;
  final KeyHistory history;
  final int depth;
  final long hash;
  final long executionTimeNs;

  /** Null, like {@link #operation} and {@link #clock}, for the empty initial state. */
  final @Nullable Execution parent;

  final @Nullable Operation operation;
  final @Nullable HostClock clock;

  long version = UNKNOWN_VERSION;

  /** The true time at which the primary's clock reached the release time. */
  long releaseTimeNs = UNKNOWN_TIME;

  /** The true time of the release minus {@code max_read_lead}; 0 if the release is unknown. */
  long earliestReadTimeNs;

  /** The first time that a caller received a result that depends on this execution. */
  long acknowledgementTimeNs = UNKNOWN_TIME;

  private final @Nullable Execution[] slotWriters;

  Execution(KeyHistory history) {
    this.id = 0;
    this.history = history;
    this.depth = 0;
    this.hash = 0;
    this.executionTimeNs = 0;
    this.parent = null;
    this.operation = null;
    this.clock = null;
    this.slotWriters = new Execution[Slot.ALL.size()];
  }

  Execution(long id, Execution parent, Operation operation, HostClock clock, long nowNs) {
    this.id = id;
    this.history = parent.history;
    this.depth = parent.depth + 1;
    this.hash = parent.hash * 31 + Hashing.hash(operation.id + 1);
    this.executionTimeNs = nowNs;
    this.parent = parent;
    this.operation = operation;
    this.clock = clock;
    this.slotWriters = parent.slotWriters.clone();
    for (Slot slot : Slot.ALL) {
      if (slot.isIn(operation.behavior.writeMask() | 1)) {
        slotWriters[slot.index()] = this;
      } else if (slot.isIn(operation.behavior.deleteMask())) {
        slotWriters[slot.index()] = null;
      }
    }
  }

  /** Returns the execution whose value the slot holds in this state, or null if it is absent. */
  @Nullable Execution getWriter(Slot slot) {
    return slotWriters[slot.index()];
  }

  /** Returns the value that this execution writes to {@code slot}. */
  Cell createCell(Slot slot) {
    int length = operation == null || slot.index() == 0 ? 0 : operation.behavior.paddingLength();
    byte[] padding = new byte[length];
    Arrays.fill(padding, (byte) (hash + slot.index()));
    return new Cell(id, depth, hash, padding);
  }

  @Override
  public String toString() {
    return "execution %d (routingKey=%d counter=%d version=%d operation=%s, run at %s)"
        .formatted(
            id,
            history.routingKey,
            depth,
            version,
            operation == null ? "none" : operation.id,
            Scheduler.formatTime(executionTimeNs));
  }
}
