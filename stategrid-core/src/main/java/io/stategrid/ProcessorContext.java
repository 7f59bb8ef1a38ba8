package io.stategrid;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An {@link EntryProcessor}'s access to the rows under its routing key. */
public interface ProcessorContext {
  long getRoutingKey();

  /**
   * Returns the row, present or absent; the same object for the same key. A setter or {@link
   * Row#delete} on it is the write. Its key cannot be changed.
   */
  <T> Row<T> getRow(Table<T> table, long key);

  /** Returns the row with a string key, as {@link #getRow(Table, long)} does. */
  <T> Row<T> getRow(Table<T> table, CharSequence key);

  /**
   * Passes a read-only copy of each present row of {@code table} under the routing key to {@code
   * action}, in no particular order and with this call's earlier writes. A setter of a copy throws.
   * It visits the table's keys in the whole partition, so it is for rare work such as a migration.
   */
  default <T> void forEachRow(Table<T> table, Consumer<Row<T>> action) {
    throw new UnsupportedOperationException(getClass().getName() + " does not list rows");
  }

  /** Returns whether {@link #forEachRow} would pass a row. The grid stops at the first one. */
  default boolean hasRows(Table<?> table) {
    AtomicBoolean hasRows = new AtomicBoolean();
    forEachRow(table, _ -> hasRows.set(true));
    return hasRows.get();
  }

  /**
   * Returns the time on this partition's clock, for measuring ages: store it in a row, and subtract
   * it from a later reading under the same routing key. The difference includes failovers and the
   * time for which the cluster was stopped. A step of a wall clock can lengthen it, but not shorten
   * it, unless the stored time precedes {@link #getLastRebootTimeMs}.
   *
   * <p>The clock starts at the Unix time, but can get ahead of it, so it is not a date and has no
   * meaning in another cluster. It is constant during a call.
   */
  long getPartitionTimeMs();

  /**
   * Returns the partition time at the last start before which every replica's host had rebooted, or
   * {@link Long#MIN_VALUE}. Only wall clocks have measured that downtime, and all of them can be
   * behind. So data that must never look too young counts as expired if it has an earlier time.
   */
  default long getLastRebootTimeMs() {
    return Long.MIN_VALUE;
  }

  /**
   * Returns a value that changes whenever an operator accepts a loss in any partition of the
   * cluster, before a partition that may have lost updates runs its next one. Failovers and
   * restarts keep it. Store it in a row and compare it for equality, to find out that updates may
   * be missing since. It is 0 until the first accepted loss, and its values have no order.
   */
  default long getLossEpoch() {
    return 0;
  }

  /**
   * Returns whether an owner's rows take 90% of its {@code max_row_memory}. Refuse new work then,
   * so that the rest suffices for the updates that complete earlier work.
   */
  default boolean isRowMemoryLow() {
    return false;
  }

  /**
   * Lets this call add rows although a member's row memory is full, like every call of a processor
   * {@linkplain Processor#withoutMemoryLimit without that limit}. Use it to complete work that was
   * accepted before {@link #isRowMemoryLow}, which bounds what it adds.
   */
  default void ignoreMemoryLimit() {}

  /** Returns a {@linkplain Grid#getClusterValue cluster value} as the primary last learned it. */
  default long getClusterValue(String name) {
    return 0;
  }

  /**
   * Returns the retention that the cluster applies to {@code table}, or null if it has none. It
   * differs from the declared one after {@link GridAdmin#setRetention}. It allocates nothing.
   */
  default @Nullable Duration getRetention(Table<?> table) {
    return table.getRetention();
  }

  /**
   * Returns an age below which no row of the replicas-only {@code table} has expired in this
   * partition, under any retention that it has had, or {@link Long#MAX_VALUE}. It counts a period
   * without writes as if it had had some, and can be a sixteenth or 1 s too low. Rows that had
   * expired before a backup do not count after its restore.
   */
  default long getMinExpiredAgeMs(Table<?> table) {
    return Long.MAX_VALUE;
  }

  /** Returns the {@link MemberInfo#memberId} of the process that has submitted this update. */
  default long getCallerMemberId() {
    return 0;
  }

  /**
   * Returns for how long this primary has seen a member running without interruption, or -1 if that
   * member is down or gone. For one that has run since this primary's own start, it is {@link
   * Long#MAX_VALUE}. It follows the failure detector, so it can be late, and proves no exclusion.
   */
  default long getMemberUptimeMs(long memberId) {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the wall clock of the primary's host, in milliseconds since the Unix epoch. It is for
   * dates; it can be wrong, and can step in either direction. It is constant during a call.
   */
  long getWallTimeMs();

  /** Discards all writes of this update, earlier and later. The result is still returned. */
  void reject();
}
