package io.stategrid.internal.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Readers check every answer exactly while one writer grows, shrinks, purges and closes copies and
 * then the mapping. One reader uses the writer's own mapping, and the others share a read-only one.
 * Another thread imports the copies, as a successor does.
 */
class CopyRowsStressTest {
  private static final int READER_COUNT = Integer.getInteger("store.readerCount", 3);
  private static final int COPY_COUNT = Integer.getInteger("store.copyCount", 6);
  private static final int WRITES_PER_COPY = 60_000;

  private static final class Copy {
    final CopyRows rows;
    volatile long appliedVersion;

    Copy(CopyMemory memory) {
      rows = new CopyRows(memory);
      rows.setReadDelayNs(200);
    }
  }

  private final List<Copy> copies = new ArrayList<>();
  private final LongAdder answerCount = new LongAdder();
  private volatile int copyIndex;
  private volatile boolean stopped;

  @ParameterizedTest
  @CsvSource({"true,2", "true,40", "true,3000", "false,3000"})
  void readersGetExactAnswersOrNone(boolean compact, int keyCount, @TempDir Path directory)
      throws Exception {
    RowHistory history = new RowHistory(keyCount);
    Capacities capacities = compact ? Capacities.SMALL : Capacities.STANDARD;
    List<Future<?>> tasks = new ArrayList<>();
    try (TestMappings successor = new TestMappings(directory, capacities);
        ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT + 1)) {
      try (TestMappings mappings = new TestMappings(directory, capacities)) {
        CopyMemory memory = mappings.createWriter(1);
        CopyReader sharedReader = mappings.openReader(1);
        for (int index = 0; index < COPY_COUNT; index++) {
          copies.add(new Copy(memory));
        }
        for (int index = 0; index < READER_COUNT; index++) {
          SplittableRandom random = new SplittableRandom(index);
          CopyReader reader = index == 0 ? memory.getReader() : sharedReader;
          tasks.add(executor.submit(() -> readUntilStopped(history, reader, random)));
        }
        CopyMemory target = successor.createWriter(2);
        tasks.add(executor.submit(() -> importUntilStopped(history, sharedReader, target)));
        writeCopies(history);
      } finally {
        stopped = true;
      }
    }
    for (Future<?> task : tasks) {
      task.get();
    }
    assertTrue(answerCount.sum() > 0);
  }

  private void writeCopies(RowHistory history) {
    for (int index = 0; index < COPY_COUNT; index++) {
      Copy copy = copies.get(index);
      for (long version = 1; version <= WRITES_PER_COPY; version++) {
        history.applyEntry(copy.rows, version);
        copy.appliedVersion = version;
        if (version == 1 && index > 0) {
          copies.get(index - 1).rows.close();
        } else if (version == 100) {
          // Until now, readers used the closed copy while this one reused its memory.
          copyIndex = index;
        }
      }
    }
  }

  private void readUntilStopped(RowHistory history, CopyReader reader, SplittableRandom random) {
    while (!stopped) {
      Copy copy = copies.get(copyIndex);
      long appliedVersion = copy.appliedVersion;
      long readTimeNs = appliedVersion - random.nextInt(1 << random.nextInt(8));
      // Half of the reads are of the keys that the writer reaches next.
      long offset = random.nextInt(random.nextBoolean() ? 4 : history.keyCount());
      RowKey key = history.getKey(appliedVersion + offset);
      if (history.checkRead(reader, copy.rows.getRoot(), key, readTimeNs)) {
        answerCount.increment();
      }
      if (random.nextInt(1000) == 0) {
        history.checkScan(reader, copy.rows.getRoot(), key, random.nextBoolean(), readTimeNs);
      }
    }
  }

  private void importUntilStopped(RowHistory history, CopyReader source, CopyMemory memory) {
    while (!stopped) {
      Copy copy = copies.get(copyIndex);
      long startVersion = copy.appliedVersion;
      CopyRows rows = new CopyRows(memory);
      RowImport rowImport = new RowImport(source, copy.rows.getRoot(), rows);
      while (rowImport.copyRows(Long.MAX_VALUE) == RowImport.Status.IN_PROGRESS) {
        Thread.onSpinWait();
      }
      if (rowImport.copyRows(0) == RowImport.Status.COMPLETE) {
        // The writer may have been within the next entry.
        long endVersion = copy.appliedVersion + 1;
        history.applyEntries(rows, startVersion + 1, endVersion);
        for (int number = 0; number < 3; number++) {
          RowKey key = history.getKey(number);
          assertTrue(history.checkScan(memory.getReader(), rows.getRoot(), key, false, endVersion));
        }
      }
      rows.close();
    }
  }
}
