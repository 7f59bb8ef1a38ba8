package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.stategrid.risk.Firm;
import io.stategrid.risk.MarkTimes;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.Registry;
import io.stategrid.risk.VenueClocks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Reads and validates a whole position file. See journal/decisions/position-files.md. */
public final class PositionReader {
  /** A book with what its validation needs. */
  private static final class BookEntry {
    final Book book;
    final Long2LongHashMap linesByInstrument = new Long2LongHashMap(0);
    long limitLine;
    long stateLine;
    long exposure;
    @Nullable CsvRecord labelledRow;

    BookEntry(long id) {
      book = new Book(id);
    }
  }

  private final CsvLayout layout;
  private final CurrencyCheck currencies = new CurrencyCheck();
  private final FieldReader fields;
  private final PositionCheck positionCheck;
  private final FileNames names = new FileNames();
  private final RowCurrencies rowCurrencies;
  private final HoldingReader holdings;
  private final @Nullable Long onlyBook;
  private final boolean isExport;
  private final boolean hasTotalExposure;
  private final boolean hasTotalOption;
  private final KnownNames known;
  private final Map<String, BookEntry> booksByText = new HashMap<>();
  private final List<Column> stateColumns;
  private final Map<Long, BookEntry> books = new LinkedHashMap<>();
  private final FileErrors errors = new FileErrors();
  private final TotalsCheck totalsCheck;
  private @Nullable CsvRecord firstRecord;
  private @Nullable CsvRecord lastRecord;
  private @Nullable CsvRecord firstCommentRecord;
  private long commentCount;
  private long rowCount;
  private long venueLeadSeconds;

  private PositionReader(CsvLayout layout, PositionFormat format, KnownNames known)
      throws IOException {
    this.layout = layout;
    fields = new FieldReader(layout, currencies);
    positionCheck = new PositionCheck(layout, fields);
    rowCurrencies = new RowCurrencies(layout, format, fields, currencies, known, names);
    holdings =
        new HoldingReader(layout, format, fields, positionCheck, rowCurrencies, known, names);
    totalsCheck = new TotalsCheck(layout, fields);
    isExport = layout.hasExportTotals();
    hasTotalExposure = format.getTotalExposure() != null;
    // Subtotals of a total of 0 cancel, so it confirms no row.
    hasTotalOption =
        Stream.of(format.getTotalExposure(), format.getTotalQuantity())
            .anyMatch(total -> total != null && total.signum() != 0);
    this.known = known;
    stateColumns = Column.STATE.stream().filter(layout::hasColumn).toList();
    if (format.book != null && layout.hasColumn(Column.BOOK)) {
      throw new IllegalArgumentException(
          "--book needs a file without a book column; pass --ignore-column for it");
    }
    onlyBook = format.book == null ? null : parseBook(format.book);
  }

  /**
   * Reads {@code file}.
   *
   * @param known gives the terms and rates that the file does not state
   * @throws IllegalArgumentException that lists the invalid lines
   */
  public static PositionFile readFile(Path file, PositionFormat format, KnownNames known) {
    return FileErrors.parseFile(
        file,
        () -> {
          PositionReader reader =
              new PositionReader(CsvLayout.findLayout(file, format), format, known);
          try {
            return reader.readRecords();
          } catch (IllegalArgumentException e) {
            throw reader.holdings.hasNames() || reader.rowCurrencies.needsBaseCurrency()
                ? new NamedFileException(e)
                : e;
          }
        });
  }

  private long parseBook(String text) {
    if (Registry.isId(text)) {
      return Long.parseLong(text);
    }
    NameKind.BOOK.checkName(text);
    return names.addBook(text);
  }

  private BookEntry readBook(CsvRecord record) {
    String text = layout.getField(record, Column.BOOK);
    BookEntry entry = booksByText.get(text);
    if (entry == null) {
      String name =
          onlyBook == null
              ? fields.readName(
                  record,
                  Column.BOOK,
                  isExport && !Registry.isId(fields.readText(record, Column.BOOK)))
              : null;
      if (name != null && booksByText.containsKey(name.replaceFirst("(?i)^total ", ""))) {
        throw fields.createError(record, Column.BOOK, "marks a subtotal; remove it");
      }
      long id =
          onlyBook != null
              ? onlyBook
              : name != null
                  ? names.addBook(name)
                  : checkId(fields.readNumber(record, Column.BOOK));
      entry = books.computeIfAbsent(id, BookEntry::new);
      booksByText.put(text, entry);
    }
    return entry;
  }

  private static long checkId(long book) {
    if (Firm.isNamed(book)) {
      throw new IllegalArgumentException("book=" + book + " is reserved for a name");
    }
    return book;
  }

  private PositionFile readRecords() throws IOException {
    errors.readRecords(layout, currencies, this::readRecord);
    CsvRecord last = lastRecord;
    if (last == null) {
      throw new IllegalArgumentException(layout.file() + " has no rows below its header");
    }
    books.values().forEach(this::checkStateHasLimit);
    checkComments();
    holdings.checkOptions();
    rowCurrencies.checkRates();
    holdings.getSubtotalCheck().checkRows(errors, hasTotalExposure || totalsCheck.hasTotalValue());
    // A file with ids alone sets no base currency, as none is needed to value it.
    names.setCurrencies(
        names.hasNames() ? rowCurrencies.getDeclaredBase() : "", currencies.getCurrencies());
    List<Book> bookList = books.values().stream().map(entry -> entry.book).toList();
    if (isExport) {
      bookList.forEach(book -> book.setExportedMarkTimeMs(MarkTimes.UNKNOWN_TIME_MS));
      names.getRatesByCurrency().keySet().stream()
          .filter(currency -> !rowCurrencies.hasOptionRate(currency))
          .forEach(
              currency -> names.getExportedRateTimesMs().put(currency, MarkTimes.UNKNOWN_TIME_MS));
    }
    PositionFile file =
        new PositionFile(
            bookList,
            names,
            ControlTotals.sumBooks(bookList, names),
            holdings.getMarketValueSum(),
            layout.getIgnoredTitles(),
            rowCount,
            layout.hasColumn(Column.QUANTITY),
            venueLeadSeconds);
    if (!totalsCheck.hasTotalRow() && TruncationCheck.isTruncated(layout, fields, last)) {
      errors.addError(
          last,
          "the file ends within this row; copy it again, or add a line end if it is complete");
    }
    if (!hasTotalOption && !totalsCheck.hasTotalRow()) {
      checkBookTotals();
      totalsCheck.checkLabelledRows(file, errors);
    }
    totalsCheck.checkTotals(file, last, errors);
    errors.throwIfInvalid(layout.file());
    if (!isExport && !hasTotalOption) {
      new PricedSubtotalCheck(bookList, names, totalsCheck.hasTotalRow())
          .checkRows(known, this::getLineNumber, errors);
      errors.throwIfInvalid(layout.file());
    }
    return file;
  }

  private long getLineNumber(Book book, long instrument) {
    return Objects.requireNonNull(books.get(book.getId())).linesByInstrument.get(instrument);
  }

  /**
   * This also applies to registered names. A security that many books hold is a sum in a few of
   * them by chance, so a tenth of them must have the sum.
   */
  private void checkBookTotals() {
    List<CsvRecord> sumRows = new ArrayList<>();
    int labelledBookCount = 0;
    for (BookEntry entry : books.values()) {
      CsvRecord row = entry.labelledRow;
      if (row != null) {
        labelledBookCount++;
        if (totalsCheck.isSum(row, ControlTotals.sumBooks(List.of(entry.book), names))) {
          sumRows.add(row);
        }
      }
    }
    if (10 * sumRows.size() >= labelledBookCount) {
      sumRows.forEach(row -> totalsCheck.addSumError(row, errors));
    }
  }

  private void readRecord(CsvRecord record) {
    if (totalsCheck.acceptTotalRow(record)) {
      return;
    }
    rowCount++;
    lastRecord = record;
    String firstField = record.getField(0).strip();
    if (!isExport && firstField.startsWith("#") && !FieldReader.isPlaceholder(firstField)) {
      firstCommentRecord = Objects.requireNonNullElse(firstCommentRecord, record);
      commentCount++;
    }
    BookEntry entry = readBook(record);
    checkFieldCount(record);
    positionCheck.checkRow(record);
    String currency = rowCurrencies.readCurrency(record);
    boolean hasLimit = !fields.isEmpty(record, Column.LIMIT);
    if (hasLimit) {
      entry.book.setLimitAmbiguous(
          rowCurrencies.mayHaveForeignLimit(currency)
              && (entry.limitLine == 0 || entry.book.isLimitAmbiguous()));
      readLimit(record, entry);
    }
    if (!stateColumns.isEmpty()) {
      readState(record, entry);
    }
    readVenueLead(record);
    if (!fields.isEmpty(record, Column.HAS_OTHER_LIMITS)
        && fields.readFlag(record, Column.HAS_OTHER_LIMITS)) {
      entry.book.setOtherLimits(true);
    }
    if (!fields.isEmpty(record, Column.INSTRUMENT)
        || !fields.isEmpty(record, Column.QUANTITY)
        || !fields.isEmpty(record, Column.MARK_PRICE)) {
      readPosition(record, entry, currency);
    } else if (!hasLimit) {
      throw new IllegalArgumentException(
          "book=%s has neither a position nor a limit on this line; if it begins the footer, pass --footer-rows"
              .formatted(names.formatBook(entry.book.getId())));
    }
  }

  /** A label column whose every value starts with a number sign shows no comment. */
  private void checkComments() {
    if (firstCommentRecord != null
        && (commentCount < rowCount || layout.titles().getFirst().column().isImported())) {
      errors.addError(
          firstCommentRecord,
          "it starts with \"#\", so it may be a comment; remove the line, or write a name as"
              + " =\"#NAME\"");
    }
  }

  /** A field too many or too few moves the values after it into other columns. */
  private void checkFieldCount(CsvRecord record) {
    int titleCount = layout.titles().size();
    if (record.getFieldCount() < titleCount && !layout.startsWithRequiredColumns()) {
      throw new IllegalArgumentException(
          "it has %d fields, but the header has %d; if it begins the footer, pass --footer-rows"
              .formatted(record.getFieldCount(), titleCount));
    }
    firstRecord = firstRecord == null ? record : firstRecord;
    int headerCount = layout.header().getFieldCount();
    if (layout.separator() == ','
        && Math.max(record.getFieldCount(), headerCount)
            != Math.max(firstRecord.getFieldCount(), headerCount)) {
      throw new IllegalArgumentException(
          "it has %d fields, but line %d has %d; quote a value that contains ','"
              .formatted(
                  record.getFieldCount(),
                  firstRecord.getStartingLineNumber(),
                  firstRecord.getFieldCount()));
    }
  }

  private void readLimit(CsvRecord record, BookEntry entry) {
    long limit = fields.readOptionalCount(record, Column.LIMIT);
    Long earlierLimit = entry.book.getLimit();
    if (earlierLimit == null) {
      entry.book.setLimit(limit);
      entry.limitLine = record.getStartingLineNumber();
    } else if (earlierLimit != limit) {
      throw fields.createError(
          record, Column.LIMIT, "differs from the book's limit on line " + entry.limitLine);
    }
  }

  private void readVenueLead(CsvRecord record) {
    long leadSeconds = fields.readOptionalCount(record, Column.VENUE_LEAD_SECONDS);
    long maxLeadSeconds = VenueClocks.MAX_LEAD_MS / 1000;
    if (leadSeconds > maxLeadSeconds) {
      throw fields.createError(record, Column.VENUE_LEAD_SECONDS, "exceeds " + maxLeadSeconds);
    }
    venueLeadSeconds = Math.max(venueLeadSeconds, leadSeconds);
  }

  private void readState(CsvRecord record, BookEntry entry) {
    if (stateColumns.stream().allMatch(column -> fields.isEmpty(record, column))) {
      return;
    }
    long maxMarkAgeSeconds = fields.readOptionalCount(record, Column.MAX_MARK_AGE_SECONDS);
    if (maxMarkAgeSeconds > Integer.MAX_VALUE) {
      throw fields.createError(record, Column.MAX_MARK_AGE_SECONDS, "does not fit 32 bits");
    }
    boolean hasOpenOrders = fields.readFlag(record, Column.HAS_OPEN_ORDERS);
    boolean hasExecutions = fields.readFlag(record, Column.HAS_EXECUTIONS);
    BookState state =
        new BookState(
            fields.readFlag(record, Column.HALTED),
            fields.readOptionalCount(record, Column.RESERVED),
            (int) maxMarkAgeSeconds,
            hasOpenOrders,
            hasExecutions,
            // An older export does not say whether its trades came from orders.
            layout.hasColumn(Column.HAS_HAD_ORDERS)
                ? fields.readFlag(record, Column.HAS_HAD_ORDERS)
                : hasOpenOrders || hasExecutions,
            fields.readOptionalCount(record, Column.ORDERS_CHECKSUM),
            fields.readOptionalCount(record, Column.EXECUTIONS_CHECKSUM));
    if (entry.stateLine == 0) {
      entry.book.setState(state);
      if (Stream.of(Column.HALTED, Column.RESERVED, Column.MAX_MARK_AGE_SECONDS)
          .noneMatch(stateColumns::contains)) {
        entry.book.setStateValuesIgnored();
      }
      entry.stateLine = record.getStartingLineNumber();
    } else if (!state.equals(entry.book.getState())) {
      throw new IllegalArgumentException(
          "%s differ from the book's values on line %d"
              .formatted(stateColumns.stream().map(Column::getTitle).toList(), entry.stateLine));
    }
  }

  /** The limit's row holds the halt and the reservations. */
  private void checkStateHasLimit(BookEntry entry) {
    BookState state = entry.book.getState();
    if (state != null
        && entry.book.getLimit() == null
        && (state.halted() || state.reserved() != 0 || state.maxMarkAgeSeconds() != 0)) {
      throw new IllegalArgumentException(
          "line %d: book=%s needs a limit to have %s"
              .formatted(
                  entry.stateLine,
                  names.formatBook(entry.book.getId()),
                  stateColumns.stream().map(Column::getTitle).toList()));
    }
  }

  private void readPosition(CsvRecord record, BookEntry entry, @Nullable String currency) {
    HoldingReader.Holding holding = holdings.readHolding(record, entry.book.getId(), currency);
    if (totalsCheck.hasLabelAsName(record)) {
      entry.labelledRow = record;
    }
    long instrument = holding.instrument().id();
    long firstLine =
        entry.linesByInstrument.putIfAbsent(instrument, record.getStartingLineNumber());
    if (firstLine != 0) {
      throw new IllegalArgumentException(
          "book=%s instrument=%s is a duplicate of line %d"
              .formatted(
                  names.formatBook(entry.book.getId()), holding.instrument().name(), firstLine));
    }
    try {
      entry.exposure =
          Math.addExact(
              entry.exposure,
              names
                  .getTerms(instrument)
                  .computeValue(instrument, holding.quantity(), holding.markPrice()));
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "quantity times mark_price overflows the exposure of book="
              + names.formatBook(entry.book.getId()),
          e);
    }
    entry.book.addPosition(
        instrument,
        holding.quantity(),
        holding.markPrice(),
        !fields.isEmpty(record, Column.MARK_INVALID)
            && fields.readFlag(record, Column.MARK_INVALID));
    if (!fields.isEmpty(record, Column.UNMARKED) && fields.readFlag(record, Column.UNMARKED)) {
      entry.book.setLastPositionUnmarked();
    }
  }
}
