package io.stategrid.risk;

import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Instruments to add to one book, or their new FX rates.
 *
 * @param items the id and the {@link PositionTerms} of each instrument
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
public record TermsArguments(byte[] items) {
  /** The most instruments of one update. */
  public static final int MAX_ITEM_COUNT = 128;

  private static final int ITEM_LENGTH = 4 * Long.BYTES + Integer.BYTES;

  /** Encodes at most {@link #MAX_ITEM_COUNT} instruments. */
  public static TermsArguments of(Map<Long, PositionTerms> termsByInstrument) {
    ByteBuffer buffer = ByteBuffer.allocate(termsByInstrument.size() * ITEM_LENGTH);
    termsByInstrument.forEach((instrument, terms) ->
        buffer
            .putLong(instrument)
            .putLong(terms.factor())
            .putInt(terms.factorDecimalPlaces())
            .putLong(terms.fxRate())
            .putLong(terms.fxRateTimeMs()));
    return new TermsArguments(buffer.array());
  }

  static PositionTerms decodeTerms(ByteBuffer buffer) {
    return new PositionTerms(buffer.getLong(), buffer.getInt(), buffer.getLong(), buffer.getLong());
  }
}
