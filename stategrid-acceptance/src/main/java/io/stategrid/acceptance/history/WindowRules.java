package io.stategrid.acceptance.history;

import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * A window is a routing key with about 2,000 rows. Each update inserts the next rows and deletes
 * the oldest ones, so the rows are a function of the number of updates. Windows make a snapshot
 * long enough to overlap inserts and deletes.
 */
public final class WindowRules {
  /** Routing keys below this have a window. */
  public static final int WINDOW_COUNT = 8;

  /** An update's rows are deleted by the update that is this much later. */
  public static final int LIFETIME_UPDATE_COUNT = 128;

  private static final int ROWS_PER_UPDATE = 16;

  private WindowRules() {}

  /**
   * Returns the row keys that the updates from {@code startIndex} to below {@code endIndex} add.
   */
  public static LongStream getRowKeys(long startIndex, long endIndex) {
    return LongStream.range(Math.max(0, startIndex) * ROWS_PER_UPDATE, endIndex * ROWS_PER_UPDATE);
  }

  public static byte[] createPayload(long key, long rowKey) {
    SplittableRandom random = new SplittableRandom(Rules.computeHash(key, rowKey));
    byte[] payload = new byte[random.nextInt(512)];
    random.nextBytes(payload);
    return payload;
  }

  /** Returns the sum of {@link Rules#computeHash} over the rows after {@code updateCount}. */
  public static long computeFingerprint(long key, long updateCount) {
    return getRowKeys(updateCount - LIFETIME_UPDATE_COUNT, updateCount)
        .map(rowKey -> Rules.computeHash(key, rowKey))
        .sum();
  }
}
