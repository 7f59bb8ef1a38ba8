package io.stategrid.risk;

import java.nio.ByteBuffer;

/**
 * The arguments of {@link RiskModel#LOAD_BOOK}: a call of another processor by one run of an
 * import.
 *
 * @param name the name of the import
 * @param runId the run, which must have {@linkplain RiskModel#CLAIM_BOOK claimed} the book
 * @param arguments the encoded arguments of the processor that {@code kind} names
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
public record BookLoad(String name, long runId, Kind kind, byte[] arguments) {
  /** Each has the effect of the {@link RiskModel} processor with its name. */
  public enum Kind {
    CREATE_BOOK,
    RESTORE_BOOK,
    SET_LIMIT,
    /** Always halts the book. */
    SET_HALTED,
    CORRECT_QUANTITY,
    LOAD_POSITIONS,
    RELOAD_POSITIONS
  }

  public static BookLoad createBook(long limit) {
    return encodeValues(Kind.CREATE_BOOK, limit);
  }

  public static BookLoad setLimit(long limit) {
    return encodeValues(Kind.SET_LIMIT, limit);
  }

  AmountArguments decodeLimit() {
    return new AmountArguments(getValue(0));
  }

  public static BookLoad haltBook() {
    return encodeValues(Kind.SET_HALTED);
  }

  public static BookLoad restoreBook(BookArguments book) {
    return encodeValues(
        Kind.RESTORE_BOOK,
        book.limit(),
        book.used(),
        book.halted() ? 1 : 0,
        book.maxMarkAgeSeconds(),
        book.hasOrders() ? 1 : 0);
  }

  BookArguments decodeBook() {
    return new BookArguments(
        getValue(0), getValue(1), getValue(2) != 0, (int) getValue(3), getValue(4) != 0);
  }

  public static BookLoad correctQuantity(QuantityArguments correction) {
    return encodeValues(
        Kind.CORRECT_QUANTITY,
        correction.instrument(),
        correction.expectedQuantity(),
        correction.quantity(),
        correction.expectedFillChecksum(),
        correction.checksFills() ? 1 : 0);
  }

  QuantityArguments decodeCorrection() {
    return new QuantityArguments(
        getValue(0), getValue(1), getValue(2), (int) getValue(3), getValue(4) != 0);
  }

  public static BookLoad loadPositions(LoadArguments batch, boolean replacesMarks) {
    ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES + batch.positions().length);
    buffer.putLong(batch.paddingLength()).putLong(batch.elapsedSeconds()).put(batch.positions());
    return new BookLoad(
        "", 0, replacesMarks ? Kind.RELOAD_POSITIONS : Kind.LOAD_POSITIONS, buffer.array());
  }

  LoadArguments decodeBatch() {
    byte[] positions = new byte[arguments.length - 2 * Long.BYTES];
    ByteBuffer.wrap(arguments).get(2 * Long.BYTES, positions);
    return new LoadArguments((int) getValue(0), positions, (int) getValue(1));
  }

  /** Completes the result of a static method, which belongs to no run. */
  public BookLoad withRun(String newName, long newRunId) {
    return new BookLoad(newName, newRunId, kind, arguments);
  }

  private static BookLoad encodeValues(Kind kind, long... values) {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
    buffer.asLongBuffer().put(values);
    return new BookLoad("", 0, kind, buffer.array());
  }

  private long getValue(int index) {
    return ByteBuffer.wrap(arguments).getLong(index * Long.BYTES);
  }
}
