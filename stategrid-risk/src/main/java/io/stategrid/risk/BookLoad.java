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
  /** A kind with the name of a {@link RiskModel} processor has its effect. */
  public enum Kind {
    CREATE_BOOK,
    RESTORE_BOOK,
    SET_LIMIT,
    /** Always halts the book. */
    SET_HALTED,
    /** Sets a position to the sum of its executions since the book's cutoff. */
    CORRECT_QUANTITY,
    LOAD_POSITIONS,
    RELOAD_POSITIONS,
    /** Suspends the book, and sets its cutoff unless the file is partial. */
    BEGIN_REPLACEMENT,
    /** Ends that suspension. {@link LoadResult#differingCount} is 1 if the book is halted. */
    END_REPLACEMENT,
    /** Sets the cutoff of a book that has had no cutoff, execution, order or statement. */
    INITIALIZE_CUTOFF,
    /**
     * Needs no claim. {@link LoadResult#differingCount} is 1 if an earlier release may have booked
     * a fill or a trade after the cutoff, which a replacement would drop.
     */
    CHECK_CUTOFF,
    /** Needs no claim, and only counts the stored quantities that a replacement would change. */
    COMPARE_QUANTITIES
  }

  /** The source that suspends a book while its quantities are replaced. */
  static final String SOURCE_NAME = "import";

  /** Returns whether an import has suspended {@code source}. A partial one appends its name. */
  public static boolean isImportSource(String source) {
    return source.equals(SOURCE_NAME) || source.startsWith(SOURCE_NAME + " ");
  }

  public static BookLoad beginReplacement(long cutoffMs) {
    return encodeValues(Kind.BEGIN_REPLACEMENT, cutoffMs);
  }

  public static BookLoad endReplacement() {
    return encodeValues(Kind.END_REPLACEMENT);
  }

  public static BookLoad initializeCutoff(long cutoffMs) {
    return encodeValues(Kind.INITIALIZE_CUTOFF, cutoffMs);
  }

  public static BookLoad checkCutoff(long cutoffMs) {
    return encodeValues(Kind.CHECK_CUTOFF, cutoffMs);
  }

  public static BookLoad compareQuantities(LoadArguments batch, long cutoffMs) {
    return new BookLoad(
        "", 0, Kind.COMPARE_QUANTITIES, loadPositions(batch, false, cutoffMs, false).arguments);
  }

  long decodeCutoffMs() {
    return getValue(0);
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

  public static BookLoad flattenPosition(long instrument) {
    return encodeValues(Kind.CORRECT_QUANTITY, instrument);
  }

  long decodeInstrument() {
    return getValue(0);
  }

  /** Unless {@code cutoffMs} is 0, each quantity becomes the batch's plus the later executions. */
  public static BookLoad loadPositions(
      LoadArguments batch, boolean replacesMarks, long cutoffMs, boolean hasInvalidMarks) {
    ByteBuffer buffer = ByteBuffer.allocate(3 * Long.BYTES + batch.positions().length);
    buffer
        .putLong(cutoffMs)
        .putLong(batch.elapsedSeconds())
        .putLong(hasInvalidMarks ? 1 : 0)
        .put(batch.positions());
    return new BookLoad(
        "", 0, replacesMarks ? Kind.RELOAD_POSITIONS : Kind.LOAD_POSITIONS, buffer.array());
  }

  boolean hasInvalidMarks() {
    return getValue(2) != 0;
  }

  LoadArguments decodeBatch() {
    byte[] positions = new byte[arguments.length - 3 * Long.BYTES];
    ByteBuffer.wrap(arguments).get(3 * Long.BYTES, positions);
    return new LoadArguments(0, positions, (int) getValue(1));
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
