package io.stategrid.acceptance.history;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The workload as pure functions, which the entry processor executes and the checker replays.
 *
 * <p>An account has a head row and four other rows. An applied update increments the sequence,
 * hashes its operation id into the chain, writes the head, and writes or deletes some other rows.
 * The state is thus a function of the exact order of the account's updates. A register is one row
 * that is put and deleted directly.
 */
public final class Rules {
  /** Routing keys below this are accounts. */
  public static final int ACCOUNT_COUNT = 96;

  /** Routing keys from {@link #ACCOUNT_COUNT} up to this are registers. */
  public static final int KEY_COUNT = 128;

  public static final int ROW_COUNT = 5;
  public static final int ALL_ROWS = (1 << ROW_COUNT) - 1;

  /** The retention of the table whose rows expire. */
  public static final Duration RETENTION = Duration.ofSeconds(8);

  /** The ways in which an update fails after it has written its rows. */
  public enum Failure {
    EXCEPTION,
    OVERSIZED_RESULT,
    OVERSIZED_WRITES,
    GRID_CALL,
    NONE
  }

  /** What an update does to one row. */
  public enum RowAction {
    WRITE,
    DELETE,
    KEEP
  }

  private Rules() {}

  /** Returns an id that rises with {@code counter}. */
  public static long createOperationId(int clientId, int threadIndex, int counter) {
    return (long) clientId << 40 | (long) threadIndex << 32 | counter;
  }

  public static int getClientId(long operationId) {
    return (int) (operationId >>> 40);
  }

  /** Returns the part of the id that is the same for all operations of one thread. */
  public static long getThreadId(long operationId) {
    return operationId >>> 32;
  }

  public static Failure getFailure(long operationId) {
    int draw = (int) (computeHash(operationId, -1) & 1023);
    return Failure.values()[Math.min(draw, Failure.NONE.ordinal())];
  }

  /** Like a limit check, this depends on the state, so a second execution may decide otherwise. */
  public static boolean isRejected(long operationId, long chain) {
    return (computeHash(chain, ~operationId) & 7) == 0;
  }

  public static boolean isRegisterDelete(long operationId) {
    return (computeHash(operationId, -2) & 3) == 0;
  }

  /** Returns whether an account's update is submitted with a low priority. */
  public static boolean isLowPriority(long operationId) {
    return (computeHash(operationId, -3) & 3) == 0;
  }

  /** Returns the padding of a result: mostly empty, and sometimes close to the size limit. */
  public static byte[] createPadding(long chain) {
    byte[] padding = new byte[(chain & 31) == 1 ? Math.floorMod(chain, 4001) : 0];
    new SplittableRandom(chain).nextBytes(padding);
    return padding;
  }

  public static RowAction getRowAction(long operationId, int rowIndex) {
    int draw = rowIndex == 0 ? 0 : (int) (computeHash(operationId, rowIndex) & 3);
    return RowAction.values()[Math.min(draw, RowAction.KEEP.ordinal())];
  }

  /** Returns mostly short values and a few long ones, so that rows change their size class. */
  public static byte[] createPayload(long chain, int rowIndex) {
    SplittableRandom random = new SplittableRandom(computeHash(chain, rowIndex));
    byte[] payload = new byte[random.nextInt(random.nextInt(64) == 0 ? 9000 : 90)];
    random.nextBytes(payload);
    return payload;
  }

  /** Returns the fingerprint of a present row. That of an absent row is 0. */
  public static long computeRowFingerprint(
      long sequence, long chain, byte[] payload, long version) {
    return computeHash(
        computeHash(sequence, chain), computeHash(Arrays.hashCode(payload), version));
  }

  /** Combines the fingerprints of the rows whose bits are set in {@code rowMask}. */
  public static long combineFingerprints(long[] rowFingerprints, long rowMask) {
    long combined = 0;
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      if ((rowMask >> rowIndex & 1) != 0) {
        combined = computeHash(combined, rowFingerprints[rowIndex]);
      }
    }
    return combined;
  }

  public static long computeHash(long first, long second) {
    return new SplittableRandom(new SplittableRandom(first).nextLong() + second).nextLong();
  }
}
