package io.stategrid.risk;

import io.stategrid.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Collects as many positions of one book as fit one {@link RiskModel#LOAD_POSITIONS} update. */
public final class PositionBatch {
  static final int ITEM_LENGTH = 3 * Long.BYTES;

  /** An upper bound for the encoded key and value of a row without padding. */
  private static final int ROW_LENGTH = 80;

  /** The longest {@link Position#padding}. */
  public static final int MAX_PADDING_LENGTH = Limits.MAX_VALUE_LENGTH - ROW_LENGTH;

  /** Keeps each update short, because it delays the live updates of its primary. */
  private static final int MAX_POSITION_COUNT = 128;

  private final int paddingLength;
  private final ByteBuffer items;

  /** Creates an empty batch of positions that get {@code paddingLength} extra bytes each. */
  public PositionBatch(int paddingLength) {
    this.paddingLength = checkPaddingLength(paddingLength);
    items =
        ByteBuffer.allocate(computeCapacity(paddingLength) * ITEM_LENGTH)
            .order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Adds a position in an instrument without a name to a batch that is not {@linkplain #isFull
   * full}.
   */
  public void addPosition(long instrument, long quantity, long markPrice) {
    Firm.checkScale(instrument, false);
    addEncodedPosition(instrument, quantity, markPrice);
  }

  /** Adds a position whose numbers have the decimal places of its {@link Instrument}. */
  public void addEncodedPosition(long instrument, long quantity, long markPrice) {
    if (isFull()) {
      throw new IllegalStateException("the batch is full: positionCount=" + getPositionCount());
    }
    items.putLong(instrument).putLong(quantity).putLong(markPrice);
  }

  public int getPositionCount() {
    return items.position() / ITEM_LENGTH;
  }

  public boolean isFull() {
    return !items.hasRemaining();
  }

  /** Returns the collected positions as arguments, and empties the batch. */
  public LoadArguments takeArguments() {
    byte[] positions = Arrays.copyOf(items.array(), items.position());
    items.clear();
    return new LoadArguments(paddingLength, positions);
  }

  /** Returns the number of positions in a full batch. Each may also write its cutoff's row. */
  static int computeCapacity(int paddingLength) {
    return Math.min(
        MAX_POSITION_COUNT,
        (Limits.MAX_UPDATE_LENGTH - 2 * ROW_LENGTH) / (2 * ROW_LENGTH + paddingLength));
  }

  static int checkPaddingLength(int paddingLength) {
    if (paddingLength < 0 || paddingLength > MAX_PADDING_LENGTH) {
      throw new IllegalArgumentException(
          "paddingLength=" + paddingLength + " must be between 0 and " + MAX_PADDING_LENGTH);
    }
    return paddingLength;
  }
}
