package io.stategrid.cli.operator;

import static io.stategrid.cli.csv.PositionWriter.formatAmount;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
      printRow(
          output,
          "instrument " + instruments.get(index),
          positions.get(index),
          value ->
              "quantity=%d mark_price=%s%s"
                  .formatted(
                      value.quantity(),
                      formatAmount(value.markPrice()),
                      hasInvalidMark(value, limit)
                          ? " (no valid mark, so sells are rejected)"
                          : ""));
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
    long exposure = exposureRow.getLong(BookExposure.EXPOSURE);
    long unused = limit.limit() - Math.max(0, limit.used());
    return "buy_headroom=%s sell_headroom=%s"
        .formatted(
            formatAmount(unused - exposure - limit.openBuyAmount()),
            formatAmount(unused + exposure - limit.openSellAmount()));
  }

  /** A partition's clock is never behind the Unix time, so this age is a lower bound. */
  private static boolean hasInvalidMark(Position position, Row<BookLimit> limit) {
    int maxAgeSeconds = limit.exists() ? limit.get().maxMarkAgeSeconds() : 0;
    int ageSeconds = (int) Instant.now().getEpochSecond() - position.markWriteSeconds();
    return position.markPrice() == 0
        || ageSeconds
            >= (maxAgeSeconds == 0 ? RiskModel.DEFAULT_MAX_MARK_AGE.toSeconds() : maxAgeSeconds);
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
