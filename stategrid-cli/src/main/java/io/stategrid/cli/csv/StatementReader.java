package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import io.stategrid.risk.Firm;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.OrderIds;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.ReportType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and validates a file of one source's working orders and executions. */
public final class StatementReader {
  private static final List<Column> REQUIRED =
      List.of(
          Column.RECORD_TYPE,
          Column.BOOK,
          Column.INSTRUMENT,
          Column.SIDE,
          Column.QUANTITY,
          Column.PRICE);
  private static final List<Column> OPTIONAL =
      List.of(
          Column.ORDER_ID,
          Column.CLIENT_ORDER_ID,
          Column.FILLED_QUANTITY,
          Column.EXECUTION_ID,
          Column.REFERENCE_ID,
          Column.TRADE_DATE,
          Column.TIME,
          Column.SPREAD);

  /** Such as {@code 7.10025E+11} or {@code ="00123"}. */
  private static final Pattern REFORMATTED_ID =
      Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+|=\".*\"");

  private final CsvLayout layout;
  private final CurrencyCheck currencies = new CurrencyCheck();
  private final FieldReader fields;
  private final String source;
  private final @Nullable KnownNames known;
  private final @Nullable ZoneId zone;
  private final Map<Long, List<OrderReport>> reportsByBook = new TreeMap<>();
  private final Map<String, String> tradeDatesByText = new HashMap<>();
  private final Set<String> orderKeys = new HashSet<>();
  private final List<BigDecimal> declaredCounts = new ArrayList<>();

  private StatementReader(
      CsvLayout layout, String source, @Nullable ZoneId zone, @Nullable KnownNames known)
      throws IOException {
    this.layout = layout;
    this.source = source;
    this.zone = zone;
    this.known = known;
    fields = new FieldReader(layout, currencies);
  }

  /**
   * Returns the entries of each book.
   *
   * @param zone the zone of times that have none
   * @param known must have each name; if null, the file is only validated, and its names have no
   *     usable ids or numbers
   * @param rowCount the expected number of entries; required unless the file has a count row
   * @throws IllegalArgumentException that lists the invalid lines
   */
  public static Map<Long, List<OrderReport>> readFile(
      Path file,
      String source,
      @Nullable ZoneId zone,
      CsvFormat format,
      @Nullable KnownNames known,
      @Nullable BigDecimal rowCount) {
    return FileErrors.parseFile(
        file,
        () -> {
          CsvLayout layout =
              CsvLayout.findLayout(
                  file,
                  format,
                  record -> CsvLayout.parseTitles(record, format, StatementReader::classifyTitle),
                  StatementReader::findMissingColumns);
          return new StatementReader(layout, source, zone, known).readRecords(rowCount);
        });
  }

  private static List<Column> findMissingColumns(List<ColumnTitle> titles) {
    return REQUIRED.stream()
        .filter(column -> titles.stream().noneMatch(title -> title.column() == column))
        .toList();
  }

  private static ColumnTitle classifyTitle(ColumnTitle title) {
    String name = title.text().replaceAll("[-_\\s]", "");
    Column column =
        Stream.concat(REQUIRED.stream(), OPTIONAL.stream())
            .filter(candidate ->
                candidate == title.column()
                    || candidate.name().replace("_", "").equalsIgnoreCase(name))
            .findFirst()
            .orElse(title.column() == Column.DESCRIPTION ? Column.DESCRIPTION : Column.UNKNOWN);
    return title.withColumn(column);
  }

  private Map<Long, List<OrderReport>> readRecords(@Nullable BigDecimal rowCount)
      throws IOException {
    PositionCheck otherColumns = new PositionCheck(layout, fields);
    new FileErrors()
        .readRecords(
            layout,
            currencies,
            record -> {
              otherColumns.checkRow(record);
              readRecord(record);
            });
    if (rowCount != null) {
      declaredCounts.add(rowCount);
    }
    if (declaredCounts.isEmpty()) {
      throw new IllegalArgumentException(
          layout.file()
              + " may be truncated: it needs a row with record_type=count and the number of entries"
              + " as its quantity, or --row-count");
    }
    BigDecimal entryCount =
        BigDecimal.valueOf(reportsByBook.values().stream().mapToLong(List::size).sum());
    declaredCounts.forEach(count -> ControlTotals.checkTotal("count", count, entryCount));
    return reportsByBook;
  }

  private void readRecord(CsvRecord record) {
    switch (layout.getField(record, Column.RECORD_TYPE).toLowerCase(Locale.ROOT)) {
      case "count" ->
          declaredCounts.add(BigDecimal.valueOf(fields.readNumber(record, Column.QUANTITY)));
      case "order" -> readEntry(record, ReportType.STATUS);
      case "trade", "fill", "execution" -> readEntry(record, ReportType.TRADE);
      case "bust" -> readEntry(record, ReportType.BUST);
      case "correction" -> readEntry(record, ReportType.CORRECTION);
      default ->
          throw fields.createError(
              record, Column.RECORD_TYPE, "must be order, trade, bust, correction or count");
    }
  }

  private void readEntry(CsvRecord record, ReportType type) {
    long book = readBook(record);
    Instrument instrument = readInstrument(record);
    OrderReport.Builder report =
        OrderReport.builderForEncodedNumbers(
            type, instrument.id(), PositionCheck.readIsBuy(layout, fields, record));
    boolean isOrder = type == ReportType.STATUS;
    String orderId = readId(record, Column.ORDER_ID, !isOrder);
    String clientOrderId = readId(record, Column.CLIENT_ORDER_ID, true);
    if (!orderId.isEmpty()) {
      report
          .setVenueOrderId(orderId)
          .setOrder(OrderIds.selectId(source, null, orderId, _ -> false));
    }
    if (!clientOrderId.isEmpty()) {
      report.setClientOrderId(clientOrderId).setOrder(OrderIds.formatId(source, clientOrderId));
    }
    long quantity = readNumber(record, instrument, Column.QUANTITY, type == ReportType.BUST);
    long price = readNumber(record, instrument, Column.PRICE, isOrder || type == ReportType.BUST);
    if (isOrder) {
      if (!orderKeys.add(book + "#" + orderId)
          || !(clientOrderId.isEmpty() || orderKeys.add(book + "/" + clientOrderId))) {
        throw fields.createError(record, Column.ORDER_ID, "or its client_order_id is a duplicate");
      }
      report
          .setTotals(readNumber(record, instrument, Column.FILLED_QUANTITY, false), quantity)
          .setOrderPrice(price);
    } else {
      String tradeDate =
          tradeDatesByText.computeIfAbsent(
              readText(record, Column.TRADE_DATE),
              text ->
                  TimeParser.parseDate("trade_date", text)
                      .format(DateTimeFormatter.BASIC_ISO_DATE));
      report
          .setExecution(tradeDate, readId(record, Column.EXECUTION_ID, false), quantity, price)
          .setTimeMs(
              TimeParser.parseTime("time", readText(record, Column.TIME), zone).toEpochMilli());
      if (type != ReportType.TRADE) {
        report.setReferenceId(readId(record, Column.REFERENCE_ID, false));
      }
    }
    switch (layout.getField(record, Column.SPREAD).toLowerCase(Locale.ROOT)) {
      case "" -> {}
      case "leg" -> report.setLeg(0);
      case "summary" -> report.setSummary(0, 0);
      default -> throw fields.createError(record, Column.SPREAD, "must be leg, summary or empty");
    }
    reportsByBook.computeIfAbsent(book, _ -> new ArrayList<>()).add(report.build());
  }

  private long readBook(CsvRecord record) {
    String name = fields.readName(record, Column.BOOK, false);
    if (name == null) {
      return fields.readNumber(record, Column.BOOK);
    }
    Long id =
        known == null
            ? (Long) Firm.computeBookId(name, 0)
            : known.booksByKey().get(NameKind.BOOK.formatKey(name));
    if (id == null) {
      throw fields.createError(record, Column.BOOK, "is not a registered name");
    }
    return id;
  }

  private Instrument readInstrument(CsvRecord record) {
    boolean isName =
        known != null
            && known.instrumentsByName().containsKey(fields.readText(record, Column.INSTRUMENT));
    String name =
        fields.readName(record, Column.INSTRUMENT, isName || layout.format().hasInstrumentNames);
    if (name == null) {
      return Instrument.ofUnnamedId(fields.readNumber(record, Column.INSTRUMENT));
    }
    if (known == null) {
      // Only the cluster knows its decimal places.
      return new Instrument(0, name, "", BigDecimal.ONE, 0, 0);
    }
    Instrument instrument = known.instrumentsByName().get(name);
    if (instrument == null) {
      throw fields.createError(record, Column.INSTRUMENT, "is not a registered name");
    }
    return instrument;
  }

  private long readNumber(
      CsvRecord record, Instrument instrument, Column column, boolean isOptional) {
    String text = isOptional ? layout.getField(record, column) : readText(record, column);
    BigDecimal number = text.isEmpty() ? BigDecimal.ZERO : fields.readDecimal(record, column);
    if (known == null && instrument.priceDecimalPlaces() == 0) {
      return number.signum();
    }
    return fields.encodeNumber(
        record,
        column,
        number,
        column == Column.PRICE
            ? instrument.priceDecimalPlaces()
            : instrument.quantityDecimalPlaces(),
        "");
  }

  private String readId(CsvRecord record, Column column, boolean isOptional) {
    String id = isOptional ? layout.getField(record, column) : readText(record, column);
    if (REFORMATTED_ID.matcher(id).matches()) {
      throw fields.createError(
          record,
          column,
          "is a spreadsheet's number or formula; save the id as the venue wrote it");
    }
    return id;
  }

  private String readText(CsvRecord record, Column column) {
    String text = layout.getField(record, column);
    if (text.isEmpty()) {
      throw new IllegalArgumentException(column.getTitle() + " is missing");
    }
    if (text.indexOf(FieldReader.REPLACEMENT_CHARACTER) >= 0) {
      throw fields.createError(record, column, FieldReader.ENCODING_ERROR);
    }
    return text;
  }
}
