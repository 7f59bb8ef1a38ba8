package io.stategrid.internal.copy;

import static io.stategrid.internal.copy.LocalReader.getData;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.copy.LocalReader.Installation;
import io.stategrid.internal.jit.OutOfLine;
import io.stategrid.internal.store.CopyReader;

/**
 * Reads the rows of many routing keys. Each routing key has its own proof (I9). Thread-safe, and
 * allocates nothing.
 *
 * <p>It reads in steps of about 32 rows. A step locates all its slots, loads them so that their
 * cache misses overlap, reads the clock once, and then proves and copies each row.
 */
public final class BatchReader {
  /** The cache lines of this many rows fit the first-level cache. */
  private static final int STEP_ROW_COUNT = 32;

  private final LocalReader reader;

  public BatchReader(LocalReader reader) {
    this.reader = reader;
  }

  /**
   * Reads the first {@code rowCount} rows, and returns how many are STALE. Adjacent rows with the
   * same routing key are read at one time.
   */
  public int readBatch(long[] routingKeys, Row<?>[] rows, ReadStatus[] statuses, int rowCount) {
    int staleCount = 0;
    for (int startIndex = 0, endIndex; startIndex < rowCount; startIndex = endIndex) {
      int lastIndex = Math.min(startIndex + STEP_ROW_COUNT, rowCount) - 1;
      endIndex = findGroupEnd(routingKeys, lastIndex, rowCount);
      Installation installed = reader.getInstallation();
      if (installed == null) {
        reader.countAttempts(rowCount - startIndex);
        return staleCount + setStale(rows, statuses, startIndex, rowCount);
      }
      prefetchRows(installed.copy, routingKeys, rows, startIndex, endIndex);
      staleCount += readStep(installed, routingKeys, rows, statuses, startIndex, endIndex);
    }
    return staleCount;
  }

  private void prefetchRows(
      MappedCopy copy, long[] routingKeys, Row<?>[] rows, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      reader.locateRow(copy, routingKeys[index], getData(rows[index]));
    }
    loadLocatedRows(copy.rows, rows, startIndex, endIndex);
  }

  /** Without a store or a branch in these loops, the compiler moves the reader's fields out. */
  @OutOfLine
  private static void loadLocatedRows(
      CopyReader copyReader, Row<?>[] rows, int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += copyReader.loadSlotLines(getData(rows[index]));
    }
    for (int index = startIndex; index < endIndex; index++) {
      sum += copyReader.loadQueueLine(getData(rows[index]));
    }
    getData(rows[startIndex]).consumeWord(sum);
  }

  /** Returns the number of STALE rows. */
  private int readStep(
      Installation installed,
      long[] routingKeys,
      Row<?>[] rows,
      ReadStatus[] statuses,
      int startIndex,
      int endIndex) {
    long nowNs = reader.readClockNs();
    int staleCount = 0;
    for (int groupStart = startIndex, groupEnd; groupStart < endIndex; groupStart = groupEnd) {
      groupEnd = findGroupEnd(routingKeys, groupStart, endIndex);
      if (!reader.readRows(
          installed,
          nowNs,
          LocalReader.STARTS_NOW,
          routingKeys[groupStart],
          getData(rows[groupStart]),
          rows,
          groupStart + 1,
          groupEnd)) {
        staleCount += setStale(rows, statuses, groupStart, groupEnd);
        continue;
      }
      for (int index = groupStart; index < groupEnd; index++) {
        setStatus(statuses, index, LocalReader.getStatus(getData(rows[index])));
      }
    }
    return staleCount;
  }

  /** Returns the end of the adjacent rows that have the routing key of {@code index}. */
  private static int findGroupEnd(long[] routingKeys, int index, int endIndex) {
    int groupEnd = index + 1;
    while (groupEnd < endIndex && routingKeys[groupEnd] == routingKeys[index]) {
      groupEnd++;
    }
    return groupEnd;
  }

  /** Returns the number of rows. */
  private static int setStale(Row<?>[] rows, ReadStatus[] statuses, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      getData(rows[index]).invalidate();
      statuses[index] = ReadStatus.STALE;
    }
    return endIndex - startIndex;
  }

  private static void setStatus(ReadStatus[] statuses, int index, ReadStatus status) {
    if (statuses[index] != status) { // Saves the collector's barrier.
      statuses[index] = status;
    }
  }
}
