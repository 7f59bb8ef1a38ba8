package io.stategrid.cli.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
    char separator,
    List<CsvRecord> preamble,
    CsvRecord header,
    List<ColumnTitle> titles,
    Map<Column, ColumnTitle> importedTitles) {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE = 100;
  private static final int MAX_LISTED_TITLE_COUNT = 20;

  /**
   * Finds the header, and with it the field separator.
   *
   * @param ignoredColumns titles in any letter case, or column numbers from 1
   */
  static CsvLayout findLayout(Path file, List<String> ignoredColumns) throws IOException {
    return findLayout(
        file, record -> parseTitles(record, ignoredColumns), CsvLayout::findMissingColumns);
  }

  /** Finds the first record for whose titles {@code missingColumnFinder} returns no column. */
  static CsvLayout findLayout(
      Path file,
      Function<CsvRecord, List<ColumnTitle>> titleParser,
      Function<List<ColumnTitle>, List<Column>> missingColumnFinder)
      throws IOException {
    List<CsvRecord> candidates = new ArrayList<>();
    for (char separator : SEPARATORS) {
      List<CsvRecord> records = readFirstRecords(file, separator);
      if (!records.isEmpty() && String.join("", records.getFirst().getFields()).contains("\0")) {
        throw new IllegalArgumentException(
            file
                + " is not UTF-8 text, but a workbook, another binary file or UTF-16 without a byte"
                + " order mark; save it as CSV in UTF-8");
      }
      for (int index = 0; index < records.size(); index++) {
        List<ColumnTitle> titles = titleParser.apply(records.get(index));
        if (missingColumnFinder.apply(titles).isEmpty()) {
          CsvRecord header = records.get(index);
          return new CsvLayout(
              file,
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

  /** Returns the records below the header that are not blank. Close the stream. */
  Stream<CsvRecord> openRecords() throws IOException {
    return createBuilder(separator).ofCsvRecord(file).stream()
        .filter(record -> record.getStartingLineNumber() > header.getStartingLineNumber())
        .filter(record -> hasTextFrom(record, 0));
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
    return findMissingColumns(titles.subList(0, Math.min(titles.size(), Column.REQUIRED.size())))
        .isEmpty();
  }

  boolean hasColumn(Column column) {
    return titles.stream().anyMatch(title -> title.column() == column);
  }

  /** Returns a field without surrounding spaces; empty if the record or the file lacks it. */
  String getField(CsvRecord record, Column column) {
    ColumnTitle title = importedTitles.get(column);
    return title == null ? "" : getField(record, title);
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

  private static List<CsvRecord> readFirstRecords(Path file, char separator) throws IOException {
    List<CsvRecord> records = new ArrayList<>();
    // A title may have quotes anywhere.
    try (CsvReader<CsvRecord> reader =
        createBuilder(separator).allowUnclosedQuote(true).ofCsvRecord(file)) {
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
        : "%s; line %d has %s. Rename its columns"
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

  static List<ColumnTitle> parseTitles(CsvRecord record, List<String> ignoredColumns) {
    List<ColumnTitle> titles = new ArrayList<>();
    for (int index = 0; index < record.getFieldCount(); index++) {
      String text = stripSpaces(record.getField(index));
      boolean isIgnored =
          ignoredColumns.contains(Integer.toString(index + 1))
              || ignoredColumns.stream().anyMatch(text::equalsIgnoreCase);
      titles.add(
          isIgnored ? ColumnTitle.createIgnored(index, text) : ColumnTitle.parseTitle(index, text));
    }
    while (!titles.isEmpty()
        && titles.getLast().text().isEmpty()
        && titles.getLast().column() != Column.IGNORED) {
      titles.removeLast();
    }
    return titles;
  }

  private static List<Column> findMissingColumns(List<ColumnTitle> titles) {
    List<Column> missing = new ArrayList<>(Column.REQUIRED);
    titles.forEach(title -> missing.remove(title.column()));
    boolean hasOnlyLimits =
        missing.equals(List.of(Column.INSTRUMENT, Column.QUANTITY, Column.MARK_PRICE))
            && titles.stream().anyMatch(title -> title.column() == Column.LIMIT);
    return hasOnlyLimits ? List.of() : missing;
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
}
