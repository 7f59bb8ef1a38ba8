package io.stategrid.internal.partition;

import io.stategrid.Limits;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.time.SystemRows;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Packs writes of {@link SystemRows} into as few log entries as possible. Reusable. */
final class SystemEntryWriter implements Consumer<RowData> {
  private final UnsafeBuffer entry =
      new UnsafeBuffer(new byte[LogEntry.HEADER_LENGTH + Limits.MAX_UPDATE_LENGTH]);
  private @Nullable Replica replica;
  private int length = LogEntry.HEADER_LENGTH;

  SystemEntryWriter begin(Replica target, int epoch) {
    replica = target;
    LogEntry.begin(entry, epoch, 0, 0, 0, SystemRows.ROUTING_KEY);
    return this;
  }

  @Override
  public void accept(RowData row) {
    if (length + RowRecord.getEncodedLength(row) > entry.capacity()) {
      flush();
    }
    length = RowRecord.encode(row, entry, length);
  }

  /** Appends the rows that were added since the last entry. */
  void flush() {
    LogEntry.finish(entry, EntryKind.MAINTENANCE, 0, length);
    Objects.requireNonNull(replica).append(entry, 0, length);
    length = LogEntry.HEADER_LENGTH;
  }
}
