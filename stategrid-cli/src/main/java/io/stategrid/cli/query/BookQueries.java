package io.stategrid.cli.query;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.PartitionInfo;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Halt;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.LimitUsage;
import io.stategrid.risk.Position;
import io.stategrid.risk.PositionTerms;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.Valuation;
import io.stategrid.risk.WorstCases;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The risk model's books with their names and decimal numbers. It runs no update. Thread-safe. */
public final class BookQueries {
  /**
   * The limits of a book, a desk or the firm, and its own halts. What is absent or unknown is null.
   *
   * @param usage the greatest fraction of a limit that its worst case takes; 1 for a limit of 0
   */
  public record Summary(
      String kind,
      String name,
      @Nullable Double usage,
      @Nullable BigDecimal netLimit,
      BigDecimal worstLong,
      BigDecimal worstShort,
      @Nullable BigDecimal grossLimit,
      @Nullable BigDecimal worstGross,
      List<Halt> halts) {}

  private static final List<String> BOOK_COLUMNS =
      List.of(
          "book",
          "usage",
          "net_limit",
          "worst_long",
          "worst_short",
          "gross_limit",
          "worst_gross",
          "halts");
  private static final List<String> POSITION_COLUMNS =
      List.of("instrument", "quantity", "mark_price", "multiplier", "currency", "value");

  private final Grid grid;
  private final Registry registry;
  private final RiskControls controls;

  public BookQueries(Grid grid) {
    this.grid = grid;
    registry = new Registry(grid);
    controls = new RiskControls(grid);
  }

  /** Returns the routing key of a number or of a book's name. */
  public long parseRoutingKey(String text) {
    return registry.getBookId(text);
  }

  /** Writes one row for each book that has a limit, by name. */
  public void writeBooks(RowWriter.Format format, Writer output) throws IOException {
    List<Summary> books = new ArrayList<>();
    grid.getClusterStatus()
        .partitions()
        .forEach(partition -> books.addAll(summarizeBooks(partition)));
    books.sort(Comparator.comparing(Summary::name));
    RowWriter writer = format.createWriter(output, BOOK_COLUMNS);
    for (Summary book : books) {
      writer.writeRow(
          Arrays.<@Nullable Object>asList(
              book.name(),
              book.usage(),
              book.netLimit(),
              book.worstLong(),
              book.worstShort(),
              book.grossLimit(),
              book.worstGross(),
              book.halts().stream().map(Halt::reason).collect(Collectors.joining("; "))));
    }
    writer.finishRows();
  }

  /** Writes a book's positions at one version, by instrument. Throws if it has no row. */
  public void writePositions(String bookText, RowWriter.Format format, Writer output)
      throws IOException {
    long book = parseRoutingKey(bookText);
    ScanResult scan = grid.scan(book, Position.TABLE, PositionTerms.TABLE);
    Map<Long, PositionTerms> termsByInstrument = new HashMap<>();
    scan.forEachRow(
        PositionTerms.TABLE, (_, row) -> termsByInstrument.put(row.getLongKey(), row.get()));
    Map<Instrument, Position> positions = new HashMap<>();
    scan.forEachRow(
        Position.TABLE,
        (_, row) -> positions.put(registry.getInstrument(row.getLongKey()), row.get()));
    if (positions.isEmpty()
        && grid.get(BookLimit.TABLE, book, BookLimit.KEY).status() == ReadStatus.ABSENT) {
      throw new IllegalArgumentException("book=" + bookText + " has no limit and no position");
    }
    RowWriter writer = format.createWriter(output, POSITION_COLUMNS);
    List<Instrument> instruments =
        positions.keySet().stream().sorted(Comparator.comparing(Instrument::name)).toList();
    for (Instrument instrument : instruments) {
      writer.writeRow(
          describePosition(
              instrument,
              Objects.requireNonNull(positions.get(instrument)),
              termsByInstrument.get(instrument.id())));
    }
    writer.finishRows();
  }

  /** Returns the books of a partition, or throws a GridException if that cannot be read. */
  public List<Summary> summarizeBooks(PartitionInfo partition) {
    if (partition.unavailableReason() != null) {
      throw new GridException(
          "partitionId=%d is unavailable: %s"
              .formatted(partition.partitionId(), partition.unavailableReason()));
    }
    List<Summary> books = new ArrayList<>();
    grid.scanPartition(partition.partitionId(), BookLimit.TABLE)
        .forEachRow(
            BookLimit.TABLE, (book, _) -> books.add(summarizeScope(RiskScope.ofBook(book))));
    return books;
  }

  /** Returns the firm and its desks. */
  public List<Summary> summarizeParents() {
    List<Summary> parents = new ArrayList<>(List.of(summarizeScope(RiskScope.FIRM)));
    controls.listDesks().forEach(desk -> parents.add(summarizeScope(desk)));
    return parents;
  }

  private Summary summarizeScope(RiskScope scope) {
    LimitUsage limits = controls.getUsage(scope);
    WorstCases worst = limits.worstCases();
    double usage =
        Math.max(
            computeUsage(Math.max(worst.longAmount(), worst.shortAmount()), limits.netLimit()),
            computeUsage(worst.grossAmount(), limits.grossLimit()));
    return new Summary(
        scope.kind().name().toLowerCase(Locale.ROOT),
        scope.kind() == RiskScope.Kind.FIRM ? "firm" : registry.formatId(scope.id()),
        usage < 0 ? null : usage,
        limits.netLimit() == LimitChange.NO_LIMIT ? null : decodeAmount(limits.netLimit()),
        decodeAmount(worst.longAmount()),
        decodeAmount(worst.shortAmount()),
        limits.grossLimit() == LimitChange.NO_LIMIT ? null : decodeAmount(limits.grossLimit()),
        limits.hasGrossAmount() ? decodeAmount(worst.grossAmount()) : null,
        controls.readHalts(scope));
  }

  /** Returns -1 without a limit. */
  private static double computeUsage(long amount, long limit) {
    if (limit == LimitChange.NO_LIMIT) {
      return -1;
    }
    return limit == 0 ? 1 : Math.max(0, amount) / (double) limit;
  }

  private static List<Object> describePosition(
      Instrument instrument, Position position, @Nullable PositionTerms terms) {
    Row<PositionTerms> termsRow = PositionTerms.TABLE.newRow();
    if (terms != null) {
      termsRow.set(terms);
    }
    return List.of(
        instrument.name(),
        instrument.decodeQuantity(position.quantity()),
        instrument.decodePrice(position.markPrice()),
        instrument.multiplier(),
        instrument.currency(),
        decodeAmount(
            Valuation.computeValue(
                termsRow, instrument.id(), position.quantity(), position.markPrice())));
  }

  private static BigDecimal decodeAmount(long amount) {
    return BigDecimal.valueOf(amount, RiskModel.DECIMAL_PLACES);
  }
}
