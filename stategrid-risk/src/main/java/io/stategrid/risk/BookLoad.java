package io.stategrid.risk;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    /**
     * Sets the cutoff of a book that has had no complete file, execution, order or statement, and
     * suspends it. {@link LoadResult#createdCount} is then 1; {@link LoadResult#existingCount} is 1
     * if this load or an interrupted import has suspended the book.
     */
    INITIALIZE_CUTOFF,
    /**
     * Needs no claim. {@link LoadResult#differingCount} is 1 if an earlier release may have booked
     * a fill or a trade after the cutoff, which a replacement would drop.
     */
    CHECK_CUTOFF,
    /** Needs no claim, and only counts the stored quantities that a replacement would change. */
    COMPARE_QUANTITIES,
    /** Ends the suspension of {@link #INITIALIZE_CUTOFF}. */
    END_INITIALIZATION,
    /**
     * Needs no claim. {@link LoadResult#differingCount} is the number of seconds, rounded up, by
     * which the cutoff of a partial file precedes the book's.
     */
    CHECK_PARTIAL_CUTOFF,
    /**
     * Needs no claim. {@link LoadResult#differingCount} is 1 if an accepted loss may have removed
     * the book's cutoff, and {@link LoadResult#createdCount} is 1 if a whole file would give it
     * one.
     */
    CHECK_LOSS,
    /**
     * Needs no claim, and changes no value. Merges some rows of release 0.4 in a position's
     * execution log. {@link LoadResult#createdCount} is 0 once none is left to merge.
     */
    COMPACT_LOG
  }

  private static final int BATCH_HEADER_LENGTH = 8 * Long.BYTES;

  /** The source that suspends a book while its quantities are replaced. */
  static final String SOURCE_NAME = "import";

  /** The source that suspends a new book until it has all positions of a file without a cutoff. */
  static final String NEW_BOOK_SOURCE_NAME = SOURCE_NAME + " of a new book";

  /** Returns whether an import has suspended {@code source}. A partial one appends its name. */
  public static boolean isImportSource(String source) {
    return source.equals(SOURCE_NAME) || source.startsWith(SOURCE_NAME + " ");
  }

  public static BookLoad beginReplacement(long cutoffMs) {
    return beginReplacement(new AssumedCutoff(cutoffMs, 0));
  }

  public static BookLoad beginReplacement(AssumedCutoff cutoff) {
    return encodeValues(Kind.BEGIN_REPLACEMENT, cutoff.timeMs(), cutoff.uncertainUntilMs());
  }

  public static BookLoad endReplacement() {
    return encodeValues(Kind.END_REPLACEMENT);
  }

  public static BookLoad initializeCutoff(long cutoffMs) {
    return initializeCutoff(new AssumedCutoff(cutoffMs, cutoffMs));
  }

  public static BookLoad initializeCutoff(AssumedCutoff cutoff) {
    return encodeValues(Kind.INITIALIZE_CUTOFF, cutoff.timeMs(), cutoff.uncertainUntilMs());
  }

  AssumedCutoff decodeInitialCutoff() {
    return new AssumedCutoff(getValue(0), getValue(1));
  }

  public static BookLoad endInitialization() {
    return encodeValues(Kind.END_INITIALIZATION);
  }

  public static BookLoad checkLoss() {
    return encodeValues(Kind.CHECK_LOSS);
  }

  public static BookLoad checkPartialCutoff(long cutoffMs) {
    return encodeValues(Kind.CHECK_PARTIAL_CUTOFF, cutoffMs);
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
        book.hasOrders() ? 1 : 0,
        book.awaitsLimits() ? 1 : 0);
  }

  BookArguments decodeBook() {
    return new BookArguments(
        getValue(0),
        getValue(1),
        getValue(2) != 0,
        (int) getValue(3),
        getValue(4) != 0,
        getValue(5) != 0);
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
    ByteBuffer buffer = ByteBuffer.allocate(BATCH_HEADER_LENGTH + batch.positions().length);
    buffer
        .putLong(cutoffMs)
        .putLong(batch.elapsedSeconds())
        .putLong(hasInvalidMarks ? 1 : 0)
        .position(BATCH_HEADER_LENGTH)
        .put(batch.positions());
    return new BookLoad(
        "", 0, replacesMarks ? Kind.RELOAD_POSITIONS : Kind.LOAD_POSITIONS, buffer.array());
  }

  /** Gives {@code cutoff} to the positions that a result of {@link #loadPositions} sets. */
  public BookLoad withAssumedCutoff(AssumedCutoff cutoff) {
    ByteBuffer buffer = ByteBuffer.wrap(arguments.clone());
    buffer.position(3 * Long.BYTES).putLong(cutoff.timeMs()).putLong(cutoff.uncertainUntilMs());
    return new BookLoad(name, runId, kind, buffer.array());
  }

  @Nullable AssumedCutoff decodeAssumedCutoff() {
    return getValue(3) == 0 ? null : new AssumedCutoff(getValue(3), getValue(4));
  }

  /** Gives {@code times} to the marks of a result of {@link #loadPositions}. */
  public BookLoad withMarkTimes(MarkTimes times) {
    ByteBuffer buffer = ByteBuffer.wrap(arguments.clone());
    buffer.position(5 * Long.BYTES).putLong(times.fileTimeMs()).putLong(times.exportedTimeMs());
    return new BookLoad(name, runId, kind, buffer.array());
  }

  MarkTimes decodeMarkTimes() {
    return new MarkTimes(getValue(5), getValue(6));
  }

  /** Says whether the prices of a result of {@link #loadPositions} are only those of trades. */
  public BookLoad withUnmarkedPositions(boolean areUnmarked) {
    return new BookLoad(
        name,
        runId,
        kind,
        ByteBuffer.wrap(arguments.clone()).putLong(7 * Long.BYTES, areUnmarked ? 1 : 0).array());
  }

  boolean hasUnmarkedPositions() {
    return getValue(7) != 0;
  }

  boolean hasInvalidMarks() {
    return getValue(2) != 0;
  }

  LoadArguments decodeBatch() {
    byte[] positions = new byte[arguments.length - BATCH_HEADER_LENGTH];
    ByteBuffer.wrap(arguments).get(BATCH_HEADER_LENGTH, positions);
    return new LoadArguments(0, positions, (int) getValue(1));
  }

  /** Returns two loads with half of this one's positions each, or none unless it has several. */
  public List<BookLoad> splitBatch() {
    int positionCount = (arguments.length - BATCH_HEADER_LENGTH) / PositionBatch.ITEM_LENGTH;
    if (positionCount < 2) {
      return List.of();
    }
    int middleOffset = BATCH_HEADER_LENGTH + positionCount / 2 * PositionBatch.ITEM_LENGTH;
    return List.of(
        slicePositions(BATCH_HEADER_LENGTH, middleOffset),
        slicePositions(middleOffset, arguments.length));
  }

  /**
   * Returns the {@link Kind#COMPACT_LOG} of this load's first position, or null unless this load
   * sums execution logs.
   */
  public @Nullable BookLoad createCompaction() {
    return switch (kind) {
      case CORRECT_QUANTITY -> encodeValues(Kind.COMPACT_LOG, decodeInstrument(), 0);
      case LOAD_POSITIONS, RELOAD_POSITIONS, COMPARE_QUANTITIES ->
          encodeValues(
              Kind.COMPACT_LOG,
              ByteBuffer.wrap(arguments)
                  .order(ByteOrder.LITTLE_ENDIAN)
                  .getLong(BATCH_HEADER_LENGTH),
              decodeCutoffMs());
      default -> null;
    };
  }

  /** Returns 0 for the cutoff that the position has. */
  long decodeCompactionCutoffMs() {
    return getValue(1);
  }

  private BookLoad slicePositions(int startOffset, int endOffset) {
    byte[] slice = Arrays.copyOf(arguments, BATCH_HEADER_LENGTH + endOffset - startOffset);
    System.arraycopy(arguments, startOffset, slice, BATCH_HEADER_LENGTH, endOffset - startOffset);
    return new BookLoad(name, runId, kind, slice);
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
