package io.stategrid.internal.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Reads that race with changes of the view. Between two views, the agent loads rows without undo
 * records, so only the reader's second look at the view keeps it from returning half an update.
 */
class LocalReaderTest {
  private static final Table<Cell> CELLS = Table.of("cells", Cell.class);
  private static final int ROW_COUNT = 4;
  private static final int MIN_VIEW_COUNT = 300_000;
  private static final int MIN_ANSWER_COUNT = 1_000;
  private static final long NOW_NS = 1_000_000_000;

  public record Cell(long version) {}

  private final CopyLayout layout = new CopyLayout(1);
  private final CopyMemory memory = CopyMemory.createPrivate(Capacities.SMALL, layout.getLength());
  private final PartitionPublisher publisher = new PartitionPublisher(memory, layout, 0);
  private final RowBuffer<Cell> writtenRow = new RowBuffer<>(CELLS);
  private final UnsafeBuffer encodedRow = new UnsafeBuffer(new byte[64]);
  private final LongAdder answerCount = new LongAdder();
  private final LocalReader reader =
      new LocalReader(
          GridConfig.builder().setDataDirectory(Path.of("unused")).setPartitionCount(1).build(),
          this::readClockNs,
          () -> {});
  private CopyRows rows = new CopyRows(memory);
  private Runnable clockHook = () -> {};
  private volatile boolean isStopped;

  @BeforeEach
  void installCopy() {
    reader.switchCopy(new MappedCopy(memory.getReader(), layout));
  }

  @AfterEach
  void closeMemory() {
    memory.close();
  }

  @Test
  void refusesIfTheViewIsWithdrawnDuringTheRead() {
    replaceView(1);
    assertEquals(ReadStatus.PRESENT, reader.read(0, createRows()));
    clockHook =
        () -> {
          publisher.withdrawView();
          loadRow(0, 2);
        };

    assertEquals(ReadStatus.STALE, reader.read(0, createRows()));
  }

  @Test
  void refusesIfTheViewIsReplacedDuringTheRead() {
    replaceView(1);
    clockHook = () -> replaceView(2);

    assertEquals(ReadStatus.STALE, reader.read(0, createRows()));
  }

  @Test
  void concurrentReadsAreOfOneVersionAndNeverGoBackwards() throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      List<Future<?>> readers =
          Stream.<Future<?>>generate(() -> executor.submit(this::readUntilStopped))
              .limit(2)
              .toList();
      try {
        for (int version = 1;
            (version < MIN_VIEW_COUNT || answerCount.sum() < MIN_ANSWER_COUNT)
                && readers.stream().noneMatch(Future::isDone);
            version++) {
          replaceView(version);
        }
      } finally {
        isStopped = true;
      }
      for (Future<?> result : readers) {
        result.get();
      }
    }
  }

  private void readUntilStopped() {
    Row<?>[] readRows = createRows();
    long lastVersion = 0;
    while (!isStopped) {
      if (reader.read(0, readRows) != ReadStatus.STALE) {
        long version = readRows[0].getVersion();
        assertTrue(version >= lastVersion);
        for (Row<?> row : readRows) {
          assertEquals(new Cell(version), row.get());
        }
        lastVersion = version;
        answerCount.increment();
      }
    }
  }

  /** Does what a new epoch does to a copy, and sometimes what a snapshot does. */
  private void replaceView(int version) {
    publisher.withdrawView();
    if (version % 16 == 0) {
      rows.close();
      rows = new CopyRows(memory);
    }
    for (int key = 0; key < ROW_COUNT; key++) {
      loadRow(key, version);
    }
    publisher.publishClosedTimestamp(NOW_NS, ClockBounds.createExact(), NOW_NS);
    publisher.installView(version, rows.getRoot(), version, 0, ClockBounds.createExact());
    for (int i = 0; i < version % 64; i++) {
      Thread.onSpinWait();
    }
  }

  private void loadRow(long key, long version) {
    writtenRow.setKey(key).set(new Cell(version));
    RowRecord.encode(writtenRow.getData(), encodedRow, 0);
    rows.load(0, encodedRow, 0, version);
  }

  private long readClockNs() {
    clockHook.run();
    return NOW_NS;
  }

  private static Row<?>[] createRows() {
    Row<?>[] created = new Row<?>[ROW_COUNT];
    for (int key = 0; key < ROW_COUNT; key++) {
      created[key] = CELLS.newRow().setKey(key);
    }
    return created;
  }
}
