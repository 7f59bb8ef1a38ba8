package io.stategrid.cli.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes position files. Every field is a number or empty, so none can become a formula. */
public final class PositionWriter {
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
   * Writes {@code books} by book and instrument, with the columns of {@link BookState} if any book
   * needs them. The file appears complete or not at all.
   */
  public static void writeFile(Path file, List<Book> books) throws IOException {
    boolean exists = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    if (exists && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " must be a regular file, or a link to one");
    }
    Path target = exists ? file.toRealPath() : file.toAbsolutePath();
    Path temporaryFile = Files.createTempFile(target.resolveSibling("."), ".export-", ".tmp");
    try {
      try (CsvWriter writer = CsvWriter.builder().build(temporaryFile)) {
        boolean hasState = books.stream().anyMatch(book -> !getState(book).equals(BookState.NONE));
        boolean hasInvalidMarks = books.stream().anyMatch(Book::hasInvalidMarks);
        writer.writeRecord(
            Stream.of(
                    Column.REQUIRED,
                    List.of(Column.LIMIT),
                    hasState ? Column.STATE : List.<Column>of(),
                    hasInvalidMarks ? List.of(Column.MARK_INVALID) : List.<Column>of(),
                    List.of(Column.FILE_QUANTITY, Column.ROW_COUNT))
                .flatMap(List::stream)
                .map(Column::getTitle)
                .toList());
        List<String> totals =
            List.of(
                ControlTotals.sumBooks(books).quantity().toPlainString(),
                Long.toString(new PositionFile(books).rowCount()));
        books.stream()
            .sorted(Comparator.comparingLong(Book::getId))
            .forEachOrdered(book -> writeBook(writer, book, hasState, hasInvalidMarks, totals));
      }
      try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static void writeBook(
      CsvWriter writer, Book book, boolean hasState, boolean hasInvalidMarks, List<String> totals) {
    Long limit = book.getLimit();
    List<String> fields =
        new ArrayList<>(
            List.of(
                Long.toString(book.getId()), "", "", "", limit == null ? "" : formatAmount(limit)));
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
    int flagIndex = fields.size();
    if (hasInvalidMarks) {
      fields.add("");
    }
    fields.addAll(totals);
    if (book.getPositionCount() == 0) {
      writer.writeRecord(fields);
    }
    IntStream.range(0, book.getPositionCount())
        .boxed()
        .sorted(Comparator.comparingLong(book::getInstrument))
        .forEachOrdered(index -> {
          fields.set(
              Column.REQUIRED.indexOf(Column.INSTRUMENT), Long.toString(book.getInstrument(index)));
          fields.set(
              Column.REQUIRED.indexOf(Column.QUANTITY), Long.toString(book.getQuantity(index)));
          fields.set(
              Column.REQUIRED.indexOf(Column.MARK_PRICE), formatAmount(book.getMarkPrice(index)));
          if (hasInvalidMarks) {
            fields.set(flagIndex, formatFlag(book.isMarkInvalid(index)));
          }
          writer.writeRecord(fields);
        });
  }

  private static BookState getState(Book book) {
    return Objects.requireNonNullElse(book.getState(), BookState.NONE);
  }

  private static String formatFlag(boolean value) {
    return value ? "1" : "0";
  }
}
