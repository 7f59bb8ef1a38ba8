package io.stategrid.cli.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes position files. No field begins as a formula does, unless it is a negative number. */
public final class PositionWriter {
  private static final List<Column> TERMS =
      List.of(
          Column.CURRENCY,
          Column.FX_RATE,
          Column.MULTIPLIER,
          Column.PRICE_DECIMAL_PLACES,
          Column.QUANTITY_DECIMAL_PLACES,
          Column.BASE_CURRENCY);

  private PositionWriter() {}

  /** Formats a fixed-point amount. With all four decimal places, it is never ambiguous. */
  public static String formatAmount(long amount) {
    return toDecimal(amount).toPlainString();
  }

  /** Converts a fixed-point {@code amount} to whole units. */
  public static BigDecimal toDecimal(long amount) {
    return BigDecimal.valueOf(amount, RiskModel.DECIMAL_PLACES);
  }

  /**
   * Writes the rows by book and instrument, with the columns of {@link BookState} and of terms if
   * any book needs them. The file appears complete or not at all.
   */
  public static void writeFile(Path file, PositionFile content) throws IOException {
    try (ExportFiles files = new ExportFiles()) {
      addFile(files, file, content, 0);
      files.replaceFiles();
    }
  }

  /**
   * Adds the position file to {@code files}, and returns its temporary path.
   *
   * @param limitsChecksum makes two exports differ if only their other limits or halts do
   */
  public static Path addFile(
      ExportFiles files, Path file, PositionFile content, long limitsChecksum) throws IOException {
    return files.addFile(
        file,
        output -> {
          CsvWriter writer = CsvWriter.builder().build(output);
          writeRows(writer, content, limitsChecksum);
          writer.flush();
        });
  }

  private static void writeRows(CsvWriter writer, PositionFile content, long limitsChecksum) {
    List<Book> books = content.books();
    FileNames names = content.names();
    boolean hasOtherLimits = books.stream().anyMatch(Book::hasOtherLimits);
    boolean hasState =
        hasOtherLimits || books.stream().anyMatch(book -> !getState(book).equals(BookState.NONE));
    List<Column> markColumns = new ArrayList<>();
    if (books.stream().anyMatch(Book::hasInvalidMarks)) {
      markColumns.add(Column.MARK_INVALID);
    }
    if (books.stream().anyMatch(Book::hasUnmarkedPositions)) {
      markColumns.add(Column.UNMARKED);
    }
    Map<Column, String> fileValues = new LinkedHashMap<>();
    if (limitsChecksum != 0) {
      fileValues.put(Column.LIMITS_CHECKSUM, Long.toString(limitsChecksum));
    }
    if (content.venueLeadSeconds() != 0) {
      fileValues.put(Column.VENUE_LEAD_SECONDS, Long.toString(content.venueLeadSeconds()));
    }
    fileValues.put(Column.FILE_QUANTITY, formatQuantity(content.totals().quantity()));
    fileValues.put(Column.ROW_COUNT, Long.toString(PositionFile.countExportedRows(books)));
    writer.writeRecord(
        Stream.of(
                Column.REQUIRED,
                List.of(Column.LIMIT),
                hasState ? Column.STATE : List.<Column>of(),
                hasOtherLimits ? List.of(Column.HAS_OTHER_LIMITS) : List.<Column>of(),
                markColumns,
                names.hasInstruments() ? TERMS : List.<Column>of(),
                List.copyOf(fileValues.keySet()))
            .flatMap(List::stream)
            .map(Column::getTitle)
            .toList());
    List<String> totals = List.copyOf(fileValues.values());
    books.stream()
        .sorted(Comparator.comparing(Book::getId, compareIds(names::formatBook)))
        .forEachOrdered(
            book -> writeBook(writer, names, book, hasState, hasOtherLimits, markColumns, totals));
  }

  private static void writeBook(
      CsvWriter writer,
      FileNames names,
      Book book,
      boolean hasState,
      boolean hasOtherLimits,
      List<Column> markColumns,
      List<String> totals) {
    Long limit = book.getLimit();
    List<String> fields =
        new ArrayList<>(
            List.of(
                FieldReader.escapeName(names.formatBook(book.getId())),
                "",
                "",
                "",
                limit == null ? "" : formatAmount(limit)));
    if (hasState) {
      BookState state = getState(book);
      fields.addAll(
          List.of(
              formatFlag(state.halted()),
              formatAmount(state.reserved()),
              Integer.toString(state.maxMarkAgeSeconds()),
              formatFlag(state.hasOpenOrders()),
              formatFlag(state.hasExecutions()),
              formatFlag(state.hasHadOrders()),
              Long.toString(state.ordersChecksum()),
              Long.toString(state.executionsChecksum())));
    }
    if (hasOtherLimits) {
      fields.add(formatFlag(book.hasOtherLimits()));
    }
    int flagIndex = fields.size();
    markColumns.forEach(_ -> fields.add(""));
    int termsIndex = fields.size();
    if (names.hasInstruments()) {
      fields.addAll(List.of("", "", "", "", "", names.getBaseCurrency()));
    }
    fields.addAll(totals);
    if (book.getPositionCount() == 0) {
      writer.writeRecord(fields);
    }
    IntStream.range(0, book.getPositionCount())
        .boxed()
        .sorted(
            Comparator.comparing(
                book::getInstrument, compareIds(id -> names.getInstrument(id).name())))
        .forEachOrdered(index -> {
          Instrument instrument = names.getInstrument(book.getInstrument(index));
          fields.set(
              Column.REQUIRED.indexOf(Column.INSTRUMENT),
              FieldReader.escapeName(instrument.name()));
          fields.set(
              Column.REQUIRED.indexOf(Column.QUANTITY),
              formatQuantity(instrument.decodeQuantity(book.getQuantity(index))));
          fields.set(
              Column.REQUIRED.indexOf(Column.MARK_PRICE),
              instrument.decodePrice(book.getMarkPrice(index)).toPlainString());
          if (names.hasInstruments()) {
            Collections.copy(
                fields.subList(termsIndex, fields.size()), formatTerms(names, instrument));
          }
          for (Column column : markColumns) {
            fields.set(
                flagIndex + markColumns.indexOf(column),
                formatFlag(
                    column == Column.UNMARKED
                        ? book.isUnmarked(index)
                        : book.isMarkInvalid(index)));
          }
          writer.writeRecord(fields);
        });
  }

  /** Returns the values of {@link #TERMS}, without the last. */
  private static List<String> formatTerms(FileNames names, Instrument instrument) {
    if (!Firm.isNamed(instrument.id())) {
      return List.of("", "", "", "", "");
    }
    FxRate rate = names.getRatesByCurrency().get(instrument.currency());
    return List.of(
        instrument.currency().isEmpty() ? names.getBaseCurrency() : instrument.currency(),
        rate == null ? "" : formatQuantity(rate.decodeRate()),
        formatQuantity(instrument.multiplier()),
        Integer.toString(instrument.priceDecimalPlaces()),
        Integer.toString(instrument.quantityDecimalPlaces()));
  }

  /** Three decimal places would look like a group of thousands. */
  private static String formatQuantity(BigDecimal number) {
    return (number.scale() == 3 ? number.setScale(4) : number).toPlainString();
  }

  /** Orders names alphabetically, where their range of ids is among the numbers. */
  private static Comparator<Long> compareIds(LongFunction<String> formatter) {
    return (first, second) ->
        Firm.isNamed(first) && Firm.isNamed(second)
            ? formatter.apply(first).compareTo(formatter.apply(second))
            : Long.compare(first, second);
  }

  private static BookState getState(Book book) {
    return Objects.requireNonNullElse(book.getState(), BookState.NONE);
  }

  private static String formatFlag(boolean value) {
    return value ? "1" : "0";
  }
}
