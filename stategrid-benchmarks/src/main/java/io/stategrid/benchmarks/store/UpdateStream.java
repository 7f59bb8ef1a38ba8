package io.stategrid.benchmarks.store;

import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/** Generates the logs of all partitions, with the updates of the medium scenario. */
final class UpdateStream {
  static final int PARTITION_COUNT = 60;
  static final int KEY_COUNT = 2_000_000;
  static final int KEYS_PER_BOOK = 1000;
  static final int EPOCH = 1;

  private static final int EXECUTION_TABLE_ID = 17;
  private static final int POSITION_LENGTH = 48;
  private static final int EXPOSURE_LENGTH = 25;
  private static final int LIMIT_LENGTH = 58;
  private static final int RESULT_LENGTH = 41;
  private static final int AWAITED_DISTANCE = 3;

  private final LogTail[] logs = new LogTail[PARTITION_COUNT];
  private final long[][] sequences;
  private final SplittableRandom random = new SplittableRandom();
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[LogEntry.MAX_LENGTH]);
  private final RowData row = new RowData();
  private final long[] positionVersions = new long[KEY_COUNT];
  private int entryLength;
  private long executionId;

  UpdateStream(LogMemory memory, int callerCount) {
    sequences = new long[PARTITION_COUNT][callerCount];
    Arrays.setAll(logs, _ -> memory.createLog(0, 0));
    row.setPresent(true);
  }

  static int getPartitionId(int keyNumber) {
    return Partitioner.getPartitionId(keyNumber / KEYS_PER_BOOK, PARTITION_COUNT);
  }

  LogTail getLog(int partitionId) {
    return logs[partitionId];
  }

  /** Returns the log index of a position's last write, which is also its quantity. */
  long getPositionVersion(int keyNumber) {
    return positionVersions[keyNumber];
  }

  /** Appends 10% reservations, 7.5% more on one hot book, 20% fills, and otherwise marks. */
  void appendUpdate() {
    int keyNumber = RowWorkload.sampleKeyNumber(KEY_COUNT, random);
    int percentile = random.nextInt(1000);
    if (percentile < 175) {
      int limitKeyNumber = percentile < 75 ? 0 : keyNumber;
      addRow(beginEntry(limitKeyNumber), BookLimit.TABLE.getId(), 0, LIMIT_LENGTH);
      finishEntry(limitKeyNumber);
    } else {
      appendPositionUpdate(keyNumber, percentile < 375);
    }
  }

  void appendPositionUpdate(int keyNumber, boolean isFill) {
    long index = beginEntry(keyNumber);
    if (isFill) {
      addRow(index, EXECUTION_TABLE_ID, executionId++, Long.BYTES);
    }
    addRow(index, Position.TABLE.getId(), keyNumber % KEYS_PER_BOOK, POSITION_LENGTH);
    addRow(index, BookExposure.TABLE.getId(), BookExposure.KEY, EXPOSURE_LENGTH);
    positionVersions[keyNumber] = index;
    finishEntry(keyNumber);
  }

  private long beginEntry(int keyNumber) {
    int partitionId = getPartitionId(keyNumber);
    int caller = random.nextInt(sequences[partitionId].length);
    long sequence = ++sequences[partitionId][caller];
    LogEntry.begin(entry, EPOCH, caller + 1, sequence, AWAITED_DISTANCE, keyNumber / KEYS_PER_BOOK);
    entryLength = LogEntry.HEADER_LENGTH + RESULT_LENGTH;
    return logs[partitionId].getLastIndex() + 1;
  }

  private void addRow(long index, int tableId, long key, int valueLength) {
    row.setTableId(tableId);
    row.setKey(key);
    row.setValueLength(valueLength);
    row.getValue().putLong(0, index);
    entryLength = RowRecord.encode(row, entry, entryLength);
  }

  private void finishEntry(int keyNumber) {
    LogEntry.finish(entry, EntryKind.APPLIED, RESULT_LENGTH, entryLength);
    logs[getPartitionId(keyNumber)].append(entry, 0, entryLength);
  }
}
