package io.stategrid.internal.time;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.replication.ReplicaState;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ExpirySweeperTest {
  private static final int TABLE_ID = 1001; // An odd id is replicas-only.

  @Test
  void removesRowThatExpiresAfterAnEarlierSweep() {
    try (MemoryPool memory = new MemoryPool(Capacities.SMALL, 0)) {
      Retentions retentions = new Retentions(List.of());
      retentions.setRetentions(Map.of(TABLE_ID, Duration.ofSeconds(1)));
      ExpirySweeper sweeper = new ExpirySweeper(retentions);
      ReplicaState state = new ReplicaState(0, memory);
      RowData row = new RowData();
      row.setTableId(TABLE_ID);
      row.setPresent(true);
      applyWrite(state, EntryKind.APPLIED, 7, row);
      sweeper.sweepCompletely(state);
      assertTrue(state.getRows().read(7, row));

      ExpiryMarks marks = new ExpiryMarks(state.getRows(), TABLE_ID, new RowData());
      marks.advanceTime(state.getLastIndex(), 0, 1000);
      marks.advanceTime(state.getLastIndex(), 2000, 1000);
      applyWrite(state, EntryKind.MAINTENANCE, SystemRows.ROUTING_KEY, marks.encode(new RowData()));
      sweeper.sweepCompletely(state);

      assertFalse(state.getRows().read(7, row));
    }
  }

  private static void applyWrite(ReplicaState state, byte kind, long routingKey, RowData row) {
    UnsafeBuffer entry = new UnsafeBuffer(new byte[1024]);
    LogEntry.begin(entry, 1, 1, 1, 0, routingKey);
    int length = RowRecord.encode(row, entry, LogEntry.HEADER_LENGTH);
    LogEntry.finish(entry, kind, 0, length);
    state.applyEntries(entry, 0, length);
  }
}
