package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a position file has its columns.
 *
 * @param preamble the records above the header
 * @param header the first record that names every required column
 * @param titles one for each field of the header, without trailing empty ones
 * @param importedTitles the title of each {@linkplain Column#isImported imported} column
 */
record CsvLayout(
    Path file,
    CsvFormat format,
    char separator,
    List<CsvRecord> preamble,
    CsvRecord header,
    List<ColumnTitle> titles,
    Map<Column, ColumnTitle> importedTitles) {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern PROSE = Pattern.compile("\\S\\s+\\S+\\s+\\S|\\p{L}:");
  private static final int MAX_HEADER_LINE = 100;
  private static final int MAX_LISTED_TITLE_COUNT = 20;

  /** Finds the header of a position file, and with it the field separator. */
  static CsvLayout findLayout(Path file, PositionFormat format) throws IOException {
    return findLayout(
        file,
        format,
        record -> addPrice(parseTitles(record, format, UnaryOperator.identity())),
        titles ->
            findMissingColumns(titles, format.book != null).stream()
                .filter(column ->
                    !(column == Column.MARK_PRICE
                        && format.derivesPrices
                        && hasColumn(titles, Column.MARKET_VALUE)))
                .toList());
  }

  /** Finds the first record for whose titles {@code missingColumnFinder} returns no column. */
  static CsvLayout findLayout(
      Path file,
      CsvFormat format,
      Function<CsvRecord, List<ColumnTitle>> titleParser,
      Function<List<ColumnTitle>, List<Column>> missingColumnFinder)
      throws IOException {
    List<CsvRecord> candidates = new ArrayList<>();
    for (char separator : SEPARATORS) {
      List<CsvRecord> records = readFirstRecords(file, format, separator);
      if (!records.isEmpty() && String.join("", records.getFirst().getFields()).contains("\0")) {
        throw new IllegalArgumentException(
            file
                + " is not UTF-8 text, but a workbook, another binary file or UTF-16 without a byte"
                + " order mark; save it as CSV in UTF-8, or pass --encoding");
      }
      for (int index = 0; index < records.size(); index++) {
        List<ColumnTitle> titles = titleParser.apply(records.get(index));
        if (missingColumnFinder.apply(titles).isEmpty()) {
          CsvRecord header = records.get(index);
          checkMappings(header, format, titles);
          return new CsvLayout(
              file,
              format,
              separator,
              records.subList(0, index),
              header,
              titles,
              indexColumns(header, titles));
        }
      }
      candidates.addAll(records);
    }
    throw new IllegalArgumentException(
        file + describeMissingHeader(candidates, titleParser, missingColumnFinder));
  }

  /** Returns the records below the header, without blank ones and footers. Close the stream. */
  Stream<CsvRecord> openRecords() throws IOException {
    return openRecordsAndProse().filter(record -> !isProse(record));
  }

  /** Also returns the lines of text that {@code --footer-rows} does not cover. */
  Stream<CsvRecord> openRecordsAndProse() throws IOException {
    ArrayDeque<CsvRecord> lastRecords = new ArrayDeque<>();
    return createBuilder(separator).ofCsvRecord(file, format.encoding).stream()
        .filter(record -> record.getStartingLineNumber() > header.getStartingLineNumber())
        .filter(record -> hasTextFrom(record, 0))
        .mapMulti((record, consumer) -> {
          lastRecords.add(record);
          if (lastRecords.size() > format.footerRowCount) {
            consumer.accept(lastRecords.remove());
          }
        });
  }

  /** Returns whether the last character, of one byte or two, ends a line. */
  boolean endsWithLineEnd() throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(input.length() - Character.BYTES);
      int previousByte = input.read();
      int lastByte = input.read();
      int character = lastByte == 0 ? previousByte : lastByte;
      return character == '\n' || character == '\r';
    }
  }

  /** Returns whether a record that omits an optional field still has the required ones in order. */
  boolean startsWithRequiredColumns() {
    return findMissingColumns(
            titles.subList(0, Math.min(titles.size(), Column.REQUIRED.size())), false)
        .isEmpty();
  }

  boolean hasColumn(Column column) {
    return hasColumn(titles, column);
  }

  /** Returns a field without surrounding spaces; empty if the record or the file lacks it. */
  String getField(CsvRecord record, Column column) {
    ColumnTitle title = importedTitles.get(column);
    String text = title == null ? "" : getField(record, title);
    return column == Column.INSTRUMENT && !format.columns.isEmpty()
        ? addNameParts(record, text)
        : text;
  }

  List<ColumnTitle> getTitles(Column column) {
    return titles.stream().filter(title -> title.column() == column).toList();
  }

  /** Returns whether a record is a sentence in one field, such as a disclaimer. */
  static boolean isProse(CsvRecord record) {
    String text = null;
    for (int index = 0; index < record.getFieldCount(); index++) {
      if (!record.getField(index).isBlank()) {
        if (text != null) {
          return false;
        }
        text = record.getField(index);
      }
    }
    return text != null && PROSE.matcher(text).find();
  }

  private String addNameParts(CsvRecord record, String firstPart) {
    String name = firstPart;
    for (ColumnTitle title : titles) {
      if (title.column() == Column.NAME_PART) {
        String part = getField(record, title);
        if (FieldReader.isPlaceholder(name)) {
          name = part;
        } else if (format.joinsInstrumentColumns && !FieldReader.isPlaceholder(part)) {
          name += " " + part;
        }
      }
    }
    return name;
  }

  static String getField(CsvRecord record, ColumnTitle title) {
    return title.index() < record.getFieldCount()
        ? stripSpaces(record.getField(title.index()))
        : "";
  }

  /** Returns whether text follows the last titled column, as after an unquoted separator. */
  boolean hasExtraFields(CsvRecord record) {
    return hasTextFrom(record, titles.size());
  }

  List<String> getIgnoredTitles() {
    return titles.stream()
        .filter(title -> title.column() == Column.DESCRIPTION || title.column() == Column.IGNORED)
        .map(ColumnTitle::text)
        .filter(text -> !text.isEmpty())
        .toList();
  }

  private static List<CsvRecord> readFirstRecords(Path file, CsvFormat format, char separator)
      throws IOException {
    List<CsvRecord> records = new ArrayList<>();
    // A title may have quotes anywhere.
    try (CsvReader<CsvRecord> reader =
        createBuilder(separator).allowUnclosedQuote(true).ofCsvRecord(file, format.encoding)) {
      reader.stream().limit(MAX_HEADER_LINE).forEachOrdered(records::add);
    } catch (CsvParseException _) {
      // Quoted fields do not parse with the wrong separator. With the right one, the error is
      // reported when the rows are read.
    }
    return records;
  }

  private static String describeMissingHeader(
      List<CsvRecord> records,
      Function<CsvRecord, List<ColumnTitle>> titleParser,
      Function<List<ColumnTitle>, List<Column>> missingColumnFinder) {
    CsvRecord best =
        records.stream()
            .min(
                Comparator.comparingInt((CsvRecord record) ->
                        missingColumnFinder.apply(titleParser.apply(record)).size())
                    .thenComparingInt(record -> -record.getFieldCount()))
            .orElse(null);
    List<ColumnTitle> titles = best == null ? List.of() : titleParser.apply(best);
    String message =
        ": the first %d lines have no CSV header with the columns %s"
            .formatted(
                MAX_HEADER_LINE,
                missingColumnFinder.apply(titles).stream().map(Column::getTitle).toList());
    return best == null
        ? message
        : "%s; line %d has %s. Name each with --column MEANING=TITLE"
            .formatted(
                message,
                best.getStartingLineNumber(),
                titles.stream()
                    .limit(MAX_LISTED_TITLE_COUNT)
                    .map(title -> FieldReader.quoteText(title.text()))
                    .collect(Collectors.joining(", ")));
  }

  private static CsvReader.CsvReaderBuilder createBuilder(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .trimWhitespacesAroundQuotes(true)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /** A column that the user names replaces those that {@code classifier} gives its meaning. */
  static List<ColumnTitle> parseTitles(
      CsvRecord record, CsvFormat format, UnaryOperator<ColumnTitle> classifier) {
    List<CsvFormat.Mapping> mappings = format.parseMappings();
    List<ColumnTitle> titles = new ArrayList<>();
    for (int index = 0; index < record.getFieldCount(); index++) {
      ColumnTitle title =
          classifier.apply(ColumnTitle.parseTitle(index, stripSpaces(record.getField(index))));
      boolean isIgnored =
          format.ignoredColumns.stream().anyMatch(title::hasName)
              || (format.ignoresOtherColumns && title.column() == Column.UNKNOWN)
              || mappings.stream().anyMatch(mapping -> mapping.column() == title.column());
      titles.add(isIgnored ? title.withColumn(Column.IGNORED) : title);
    }
    for (CsvFormat.Mapping mapping : mappings) {
      boolean isNamePart =
          mapping.column() == Column.INSTRUMENT && hasColumn(titles, Column.INSTRUMENT);
      titles.replaceAll(title ->
          title.hasName(mapping.title())
              ? title.withColumn(isNamePart ? Column.NAME_PART : mapping.column())
              : title);
    }
    while (!titles.isEmpty()
        && titles.getLast().text().isEmpty()
        && titles.getLast().column() != Column.IGNORED) {
      titles.removeLast();
    }
    return titles;
  }

  /** A price is as often the cost, so it counts as the mark only beside a market value. */
  private static List<ColumnTitle> addPrice(List<ColumnTitle> titles) {
    if (hasColumn(titles, Column.MARKET_VALUE) && !hasColumn(titles, Column.MARK_PRICE)) {
      titles.stream()
          .filter(title -> title.isPrice() && title.column() != Column.IGNORED)
          .findFirst()
          .ifPresent(title -> titles.set(title.index(), title.withColumn(Column.MARK_PRICE)));
    }
    return titles;
  }

  private static boolean hasColumn(List<ColumnTitle> titles, Column column) {
    return titles.stream().anyMatch(title -> title.column() == column);
  }

  private static List<Column> findMissingColumns(List<ColumnTitle> titles, boolean hasBook) {
    List<Column> missing = new ArrayList<>(Column.REQUIRED);
    titles.forEach(title -> missing.remove(title.column()));
    if (hasBook) {
      missing.remove(Column.BOOK);
    }
    boolean hasOnlyLimits =
        missing.equals(List.of(Column.INSTRUMENT, Column.QUANTITY, Column.MARK_PRICE))
            && hasColumn(titles, Column.LIMIT);
    return hasOnlyLimits ? List.of() : missing;
  }

  /** A misspelt title would leave its column unused. */
  private static void checkMappings(CsvRecord header, CsvFormat format, List<ColumnTitle> titles) {
    for (CsvFormat.Mapping mapping : format.parseMappings()) {
      if (titles.stream().noneMatch(title -> title.hasName(mapping.title()))) {
        throw new IllegalArgumentException(
            "line %d: the header has no column %s, which --column names"
                .formatted(header.getStartingLineNumber(), FieldReader.quoteText(mapping.title())));
      }
    }
  }

  private static Map<Column, ColumnTitle> indexColumns(CsvRecord header, List<ColumnTitle> titles) {
    Map<Column, ColumnTitle> importedTitles = new EnumMap<>(Column.class);
    for (ColumnTitle title : titles) {
      if (title.column().isImported() && importedTitles.put(title.column(), title) != null) {
        throw new IllegalArgumentException(
            "line %d: the header has the column %s twice"
                .formatted(header.getStartingLineNumber(), title.column().getTitle()));
      }
    }
    return importedTitles;
  }

  private static boolean hasTextFrom(CsvRecord record, int startIndex) {
    for (int index = startIndex; index < record.getFieldCount(); index++) {
      if (!stripSpaces(record.getField(index)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static String stripSpaces(String text) {
    return text.replace('\u00a0', ' ').strip();
  }

  /** Returns whether it has the totals that only an export writes. */
  boolean hasExportTotals() {
    return hasColumn(Column.FILE_QUANTITY) && hasColumn(Column.ROW_COUNT);
  }
}
