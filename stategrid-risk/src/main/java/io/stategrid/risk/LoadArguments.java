package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.IntField;
import io.stategrid.Schema;

/**
 * Positions to create in one book. A {@link PositionBatch} builds them.
 *
 * @param paddingLength the length of {@link Position#padding} in each new row
 * @param positions instrument, quantity and mark price of each position, as little-endian longs
 * @param elapsedSeconds the time since an interrupted import began, whose ticks are kept
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
public record LoadArguments(int paddingLength, byte[] positions, int elapsedSeconds) {
  public static final Schema<LoadArguments> SCHEMA = Schema.of(LoadArguments.class);
  public static final IntField<LoadArguments> PADDING_LENGTH = SCHEMA.getIntField("paddingLength");
  public static final BytesField<LoadArguments> POSITIONS = SCHEMA.getBytesField("positions");

  public LoadArguments(int paddingLength, byte[] positions) {
    this(paddingLength, positions, 0);
  }
}
