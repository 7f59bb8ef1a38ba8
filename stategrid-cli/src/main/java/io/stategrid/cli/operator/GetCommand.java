package io.stategrid.cli.operator;

import static io.stategrid.cli.csv.PositionWriter.formatAmount;
import static io.stategrid.cli.csv.PositionWriter.toDecimal;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.InstrumentArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stategrid get}. */
@Command(
    name = "get",
    description =
        "Shows a book's limit, exposure, headroom and the given positions at one version. Exits"
            + " with 1 if one is absent.")
public final class GetCommand extends ClusterCommand {
  /** Reads can work while updates do not, as on a full disk. */
  private static final long MARK_CHECK_TIMEOUT_SECONDS = 5;

  private static final String UNCHECKED_MARK =
      " (the mark's validity is unknown, because the partition ran no update)";

  @Parameters(index = "0", paramLabel = "BOOK")
  long book;

  @Parameters(index = "1..*", paramLabel = "INSTRUMENT")
  List<Long> instruments = new ArrayList<>();

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    Row<BookLimit> limit = BookLimit.TABLE.newRow().setKey(BookLimit.KEY);
    Row<BookExposure> exposure = BookExposure.TABLE.newRow().setKey(BookExposure.KEY);
    List<Row<Position>> positions =
        instruments.stream().map(instrument -> Position.TABLE.newRow().setKey(instrument)).toList();
    Row<?>[] rows =
        Stream.concat(Stream.of(limit, exposure), positions.stream()).toArray(Row<?>[]::new);
    List<String> markNotes;
    try (ClusterConnection connection = openConnection()) {
      // It does not wait for the other partitions, which may be unavailable.
      Grid grid = connection.startMember();
      int partitionId = grid.getPartitionId(book);
      if (grid.read(book, rows) == ReadStatus.UNAVAILABLE) {
        throw connection.diagnoseTimeout(
            "book=%d is in partitionId=%d, which did not answer".formatted(book, partitionId),
            id -> id == partitionId);
      }
      output.printf("book=%d partition=%d%n", book, partitionId);
      markNotes = describeMarks(grid);
    }
    printRow(
        output,
        "limit",
        limit,
        value ->
            "%s used=%s open_buys=%s open_sells=%s halted=%b"
                .formatted(
                    formatAmount(value.limit()),
                    formatAmount(value.used()),
                    formatAmount(value.openBuyAmount()),
                    formatAmount(value.openSellAmount()),
                    value.halted()));
    printRow(output, "exposure", exposure, value -> formatAmount(value.exposure()));
    output.println("new orders: " + describeHeadroom(limit, exposure));
    for (int index = 0; index < positions.size(); index++) {
      String markNote = markNotes.get(index);
      printRow(
          output,
          "instrument " + instruments.get(index),
          positions.get(index),
          value ->
              "quantity=%d mark_price=%s%s"
                  .formatted(value.quantity(), formatAmount(value.markPrice()), markNote));
    }
    return exposure.exists() && positions.stream().allMatch(Row::exists) ? 0 : EXIT_NEGATIVE;
  }

  /** Applies the rule of {@code RiskModel.RESERVE_ORDER}. */
  private static String describeHeadroom(Row<BookLimit> limitRow, Row<BookExposure> exposureRow) {
    if (!limitRow.exists()) {
      return "rejected, because the book has no limit";
    }
    BookLimit limit = limitRow.get();
    if (limit.halted()) {
      return "rejected, because the book is halted";
    }
    if (limit.unreconciledOrderCount() != 0) {
      return "rejected, because %d orders have another booked quantity than their venue reports"
              .formatted(limit.unreconciledOrderCount())
          + ", or a gateway awaits reports";
    }
    BigDecimal exposure = toDecimal(exposureRow.getLong(BookExposure.EXPOSURE));
    BigDecimal unused = toDecimal(limit.limit()).subtract(toDecimal(Math.max(0, limit.used())));
    return "buy_headroom=%s sell_headroom=%s"
        .formatted(
            unused.subtract(exposure).subtract(toDecimal(limit.openBuyAmount())).toPlainString(),
            unused.add(exposure).subtract(toDecimal(limit.openSellAmount())).toPlainString());
  }

  /** Returns a suffix for each instrument. Only a processor knows a mark's age. */
  private List<String> describeMarks(Grid grid) {
    List<CompletableFuture<String>> notes =
        instruments.stream()
            .map(instrument ->
                grid.updateAsync(RiskModel.CHECK_MARK, book, new InstrumentArguments(instrument))
                    .thenApply(result ->
                        switch (result.outcome()) {
                          case APPLIED -> "";
                          case REJECTED -> " (no valid mark, so orders are rejected)";
                          default -> UNCHECKED_MARK;
                        })
                    .completeOnTimeout(
                        UNCHECKED_MARK, MARK_CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .toList();
    return notes.stream().map(CompletableFuture::join).toList();
  }

  private static <T> void printRow(
      PrintWriter output, String title, Row<T> row, Function<T, String> formatter) {
    output.println(
        title
            + ": "
            + (row.exists()
                ? formatter.apply(row.get()) + " version=" + row.getVersion()
                : "absent"));
  }
}
