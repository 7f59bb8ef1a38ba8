package io.stategrid.benchmarks.store;

import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.MutableDirectBuffer;

/** Keys, records and a Zipf access sequence in the shape of the risk workload. Not thread-safe. */
final class RowWorkload {
  static final int TABLE_ID = 16;
  static final int PARTITION_COUNT = 128;

  private static final int KEYS_PER_ROUTING_KEY = 100;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final long SCATTER_PRIME = 2_654_435_761L;

  private final int keyLength;
  private final byte[] keyBytes = new byte[RowData.MAX_KEY_LENGTH];
  private final RowData written = new RowData();

  /** A {@code keyLength} of 0 selects long keys. */
  RowWorkload(int keyLength, int valueLength) {
    this.keyLength = keyLength;
    written.setPresent(true);
    written.setValueLength(valueLength);
  }

  static int[] sampleKeyNumbers(int keyCount, int sampleCount) {
    SplittableRandom random = new SplittableRandom();
    return IntStream.generate(() -> sampleKeyNumber(keyCount, random)).limit(sampleCount).toArray();
  }

  /** Returns a key number whose rank follows the continuous approximation of Zipf's law. */
  static int sampleKeyNumber(int keyCount, SplittableRandom random) {
    double range = Math.pow(keyCount, 1 - ZIPF_EXPONENT) - 1;
    long rank = (long) Math.pow(1 + range * random.nextDouble(), 1 / (1 - ZIPF_EXPONENT));
    return (int) (rank * SCATTER_PRIME % keyCount);
  }

  static int getRoutingKey(int keyNumber) {
    return keyNumber / KEYS_PER_ROUTING_KEY;
  }

  static int getPartitionId(int keyNumber) {
    return getRoutingKey(keyNumber) % PARTITION_COUNT;
  }

  void selectKey(int keyNumber, RowData row) {
    row.setTableId(TABLE_ID);
    if (keyLength == 0) {
      row.setKey(keyNumber % KEYS_PER_ROUTING_KEY);
    } else {
      keyBytes[0] = (byte) (keyNumber % KEYS_PER_ROUTING_KEY);
      row.setKey(keyBytes, keyLength);
    }
  }

  /** Writes a record whose value starts with {@code keyNumber}, and returns its end offset. */
  int encodeRecord(int keyNumber, MutableDirectBuffer buffer, int offset) {
    selectKey(keyNumber, written);
    written.getValue().putInt(0, keyNumber);
    return RowRecord.encode(written, buffer, offset);
  }

  /** Returns the key number in the value of {@code row}, after checking it. */
  static int checkRow(int keyNumber, boolean hasAnswer, RowData row) {
    int stored = row.getValue().getInt(0);
    if (!hasAnswer || !row.isPresent() || stored != keyNumber) {
      throw new IllegalStateException("wrong answer for keyNumber=" + keyNumber);
    }
    return stored;
  }
}
