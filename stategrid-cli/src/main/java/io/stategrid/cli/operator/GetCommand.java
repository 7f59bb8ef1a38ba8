package io.stategrid.cli.operator;

import static io.stategrid.cli.csv.PositionWriter.formatAmount;
import static io.stategrid.cli.csv.PositionWriter.toDecimal;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Halt;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.InstrumentArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.PositionTerms;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.Valuation;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  private record ParentHalts(boolean isHalted, List<String> lines) {}

  /** Reads can work while updates do not, as on a full disk. */
  private static final long SECONDARY_TIMEOUT_SECONDS = 5;

  private static final String UNCHECKED_MARK =
      " (the mark's validity is unknown, because the partition ran no update)";

  @Parameters(index = "0", paramLabel = "BOOK", description = "A name or a number.")
  String bookText = "";

  @Parameters(index = "1..*", paramLabel = "INSTRUMENT", description = "A name or a number.")
  List<String> instrumentTexts = new ArrayList<>();

  private final Row<BookLimit> limit = BookLimit.TABLE.newRow().setKey(BookLimit.KEY);
  private final Row<BookExposure> exposure = BookExposure.TABLE.newRow().setKey(BookExposure.KEY);
  private final List<Row<Position>> positions = new ArrayList<>();
  private final List<Row<PositionTerms>> terms = new ArrayList<>();
  private final List<Instrument> instruments = new ArrayList<>();
  private long book;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    List<String> markNotes;
    ParentHalts parentHalts;
    try (ClusterConnection connection = openConnection()) {
      // It does not wait for the other partitions, which may be unavailable.
      Grid grid = connection.startMember();
      Registry registry = new Registry(grid);
      book = registry.getBookId(bookText);
      for (String text : instrumentTexts) {
        instruments.add(
            Registry.isId(text) && !Firm.isNamed(Long.parseLong(text))
                ? Instrument.ofUnnamedId(Long.parseLong(text))
                : registry.getInstrument(text));
      }
      readRows(connection, grid);
      if (replaceNumericNames(registry)) {
        readRows(connection, grid);
      }
      output.printf("book=%s partition=%d%n", registry.formatId(book), grid.getPartitionId(book));
      parentHalts = readParentHalts(grid, registry);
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
                    value.halted() || parentHalts.isHalted()));
    printRow(output, "exposure", exposure, value -> formatAmount(value.exposure()));
    output.println(
        "new orders: "
            + (parentHalts.isHalted()
                ? "rejected, because a parent is halted"
                : describeHeadroom(limit, exposure)));
    parentHalts.lines().forEach(output::println);
    for (int index = 0; index < positions.size(); index++) {
      String markNote = markNotes.get(index) + describeRateAge(terms.get(index), limit);
      Instrument instrument = instruments.get(index);
      Row<PositionTerms> termsRow = terms.get(index);
      printRow(
          output,
          "instrument " + instrument.name(),
          positions.get(index),
          value ->
              "quantity=%s mark_price=%s%s%s"
                  .formatted(
                      instrument.decodeQuantity(value.quantity()).toPlainString(),
                      instrument.decodePrice(value.markPrice()).toPlainString(),
                      describeTerms(instrument, termsRow, value),
                      markNote));
    }
    return exposure.exists() && positions.stream().allMatch(Row::exists) ? 0 : EXIT_NEGATIVE;
  }

  /**
   * The book's own partition suffices for this command, so it does not wait long for the firm's.
   */
  private ParentHalts readParentHalts(Grid grid, Registry registry) {
    return CompletableFuture.supplyAsync(
            () -> {
              RiskControls controls = new RiskControls(grid);
              List<String> lines = new ArrayList<>();
              boolean isHalted = false;
              for (RiskScope parent :
                  Stream.of(controls.findParent(book), RiskScope.FIRM)
                      .filter(Objects::nonNull)
                      .distinct()
                      .toList()) {
                for (Halt halt : controls.readHalts(parent)) {
                  isHalted |= !halt.reduceOnly();
                  lines.add(ControlCommand.formatHalt(parent.formatName(registry), halt));
                }
              }
              return new ParentHalts(isHalted, lines);
            },
            Thread.ofVirtual()::start)
        .orTimeout(SECONDARY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ ->
            new ParentHalts(
                false,
                List.of(
                    "The halts of its desk and the firm are unknown, because their partition did"
                        + " not answer.")))
        .join();
  }

  private void readRows(ClusterConnection connection, Grid grid) throws InterruptedException {
    positions.clear();
    terms.clear();
    for (Instrument instrument : instruments) {
      positions.add(Position.TABLE.newRow().setKey(instrument.id()));
      terms.add(PositionTerms.TABLE.newRow().setKey(instrument.id()));
    }
    List<Row<?>> rows = new ArrayList<>(List.of(limit, exposure));
    rows.addAll(positions);
    terms.stream().filter(row -> Firm.hasTerms(row.getLongKey())).forEach(rows::add);
    int partitionId = grid.getPartitionId(book);
    if (grid.read(book, rows.toArray(Row<?>[]::new)) == ReadStatus.UNAVAILABLE) {
      throw connection.diagnoseTimeout(
          "book=%s is in partitionId=%d, which did not answer".formatted(bookText, partitionId),
          id -> id == partitionId);
    }
  }

  /**
   * Only a number that the book does not hold needs the names' partition. Returns whether one is a
   * name.
   */
  private boolean replaceNumericNames(Registry registry) {
    List<Instrument> previous = List.copyOf(instruments);
    for (int index = 0; index < previous.size(); index++) {
      if (positions.get(index).getLong(Position.QUANTITY) == 0) {
        instruments.set(index, registry.getInstrument(instrumentTexts.get(index)));
      }
    }
    return !instruments.equals(previous);
  }

  private static String describeRateAge(Row<PositionTerms> terms, Row<BookLimit> limit) {
    FxRate rate = new FxRate("", terms.get().fxRate(), terms.get().fxRateTimeMs());
    return rate.isValid(System.currentTimeMillis(), limit.get().maxMarkAgeSeconds())
        ? ""
        : " (fx_rate has expired)";
  }

  private static String describeTerms(
      Instrument instrument, Row<PositionTerms> terms, Position position) {
    if (!Firm.hasTerms(instrument.id())) {
      return "";
    }
    String rate =
        Instrument.decodeQuantity(terms.get().fxRate(), FxRate.DECIMAL_PLACES).toPlainString();
    return " multiplier=%s%s value=%s"
        .formatted(
            instrument.multiplier().toPlainString(),
            instrument.currency().isEmpty()
                ? ""
                : " currency=" + instrument.currency() + " fx_rate=" + rate,
            formatAmount(
                Valuation.computeValue(
                    terms, instrument.id(), position.quantity(), position.markPrice())));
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
    return "buy_headroom=%s sell_headroom=%s (net limit only, without allowances; see 'stategrid limits')"
        .formatted(
            unused.subtract(exposure).subtract(toDecimal(limit.openBuyAmount())).toPlainString(),
            unused.add(exposure).subtract(toDecimal(limit.openSellAmount())).toPlainString());
  }

  /** Returns a suffix for each instrument. Only a processor knows a mark's age. */
  private List<String> describeMarks(Grid grid) {
    List<CompletableFuture<String>> notes =
        instruments.stream()
            .map(instrument ->
                grid.updateAsync(
                        RiskModel.CHECK_MARK, book, new InstrumentArguments(instrument.id()))
                    .thenApply(result ->
                        switch (result.outcome()) {
                          case APPLIED -> "";
                          case REJECTED -> " (no valid mark, so orders are rejected)";
                          default -> UNCHECKED_MARK;
                        })
                    .completeOnTimeout(UNCHECKED_MARK, SECONDARY_TIMEOUT_SECONDS, TimeUnit.SECONDS))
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
