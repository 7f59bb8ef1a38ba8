package io.stategrid.internal.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowRecord;
import java.nio.file.Path;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read whose clock bounds are so wide that it would return a row before its release time. */
class EarlyReadTest {
  record Count(long value) {}

  private static final Table<Count> COUNTS = Table.of("counts", Count.class);
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long WIDE_DELAY_NS = 4 * MILLISECOND_NS;

  @ParameterizedTest
  @CsvSource({
    "4000000,1000,0,STALE",
    "50000,60000,0,STALE",
    "4000000,60000,0,STALE",
    "4000000,60000,5990us,STALE",
    "4000000,60000,6010us,PRESENT",
    "50000,60000,6010us,PRESENT"
  })
  void isAnsweredOnlyWithinMaxReadLead(
      long firstDelayNs, long ageMs, String maxReadLead, ReadStatus expected) {
    long startNs = 1000 * MILLISECOND_NS;
    long nowNs = startNs + ageMs * MILLISECOND_NS;
    ClockBounds bounds = new ClockBounds();
    observeRoundTrip(bounds, startNs, firstDelayNs);
    observeRoundTrip(bounds, nowNs, WIDE_DELAY_NS);
    GridConfig config =
        GridConfig.builder()
            .setDataDirectory(Path.of("unused"))
            .setPartitionCount(1)
            .set("max_read_lead", maxReadLead)
            .addTable(COUNTS)
            .build();
    CopyLayout layout = new CopyLayout(1);
    try (CopyMemory memory = CopyMemory.createPrivate(Capacities.SMALL, layout.getLength())) {
      Row<Count> row = COUNTS.newRow().setKey(1);
      row.set(new Count(7));
      ExpandableArrayBuffer record = new ExpandableArrayBuffer();
      RowRecord.encode(((RowBuffer<?>) row).getData(), record, 0);
      CopyRows rows = new CopyRows(memory);
      memory.getWriteBatch().begin();
      // The lower bound is 4 ms behind, so the row may be 6 ms from its release.
      rows.apply(0, record, 0, 1, nowNs + 2 * MILLISECOND_NS);
      memory.getWriteBatch().close();
      LocalReader reader = new LocalReader(config, () -> nowNs, () -> {});
      reader.switchCopy(new MappedCopy(memory.getReader(), layout));
      PartitionPublisher publisher = new PartitionPublisher(memory, layout, 0);
      publisher.publishClosedTimestamp(nowNs + 25 * MILLISECOND_NS, bounds, nowNs);
      publisher.installView(1, rows.getRoot(), 0, Long.MIN_VALUE, bounds);

      assertEquals(expected, reader.read(0, row));
      assertEquals(ReadStatus.ABSENT, reader.read(0, row.setKey(2)));

      // A tighter bound lowers the read time, but not below a row that was returned (I10).
      observeRoundTrip(bounds, nowNs, WIDE_DELAY_NS / 100);
      publisher.publishClosedTimestamp(nowNs + 26 * MILLISECOND_NS, bounds, nowNs);
      assertEquals(
          expected == ReadStatus.PRESENT ? ReadStatus.PRESENT : ReadStatus.ABSENT,
          reader.read(0, row.setKey(1)));
    }
  }

  /** Both clocks show the same time. */
  private static void observeRoundTrip(ClockBounds bounds, long endNs, long delayNs) {
    bounds.observeEcho(endNs - 2 * delayNs, endNs - delayNs);
    bounds.observeRemoteTime(endNs - delayNs, endNs);
  }
}
