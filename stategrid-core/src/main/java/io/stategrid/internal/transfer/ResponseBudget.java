package io.stategrid.internal.transfer;

/**
 * Limits the entries of one response. It is short, so that the responses of many followers fit a
 * socket buffer, unless the follower needs more to gain on a busy partition.
 */
public final class ResponseBudget {
  private static final int ORDINARY_BYTE_COUNT = 200_000;

  /** The send windows of all callers admit less than half of this in one round trip. */
  private static final int MAX_BYTE_COUNT = 8 << 20;

  private final long minIndex;
  private int byteCount;

  /** Creates the budget of a response that should reach {@code minIndex}. */
  ResponseBudget(long minIndex) {
    this.minIndex = minIndex;
  }

  /** Counts a message that ends at {@code index}, and returns whether another may follow. */
  public boolean allowsMoreAfter(long index, int messageLength) {
    byteCount += messageLength;
    return byteCount < (index < minIndex ? MAX_BYTE_COUNT : ORDINARY_BYTE_COUNT);
  }
}
