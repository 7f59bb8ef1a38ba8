package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.Table;
import io.stategrid.risk.Firm;
import io.stategrid.risk.Halt;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.LimitUsage;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskScope;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The hierarchy, and the limits and halts that no column of a position file holds. An export writes
 * them as JSON beside its file.
 *
 * @param positionChecksum that of the position file; 0 until it is written
 */
record ControlFile(long positionChecksum, List<BookEntry> books, List<ParentEntry> parents) {
  /** Amounts are fixed-point, and {@link LimitChange#NO_LIMIT} if absent. */
  record BookEntry(
      String name,
      long grossLimit,
      long maxOrderAmount,
      long collarBasisPoints,
      List<PositionLimit> positionLimits,
      List<Halt> halts) {}

  record PositionLimit(Instrument instrument, long maxQuantity) {}

  /** The firm has an empty {@code desk}, and lists only the books without a desk. */
  record ParentEntry(
      String desk, long netLimit, long grossLimit, List<String> books, List<Halt> halts) {}

  /** What the exporting member must copy. */
  static final List<Table<?>> TABLES =
      Stream.concat(OrderChecker.TABLES.stream(), RiskControls.SCANNED_TABLES.stream())
          .distinct()
          .toList();

  private static final int MAX_CHANGE_LENGTH = 500;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  static Path getPath(Path positionFile) {
    return positionFile.resolveSibling(positionFile.getFileName() + ".limits.json");
  }

  /** Reads the parents and {@code bookIds}, each at its own instant. */
  static ControlFile readCluster(Grid grid, List<Long> bookIds) {
    RiskControls controls = new RiskControls(grid);
    Registry registry = new Registry(grid);
    Set<Long> unassignedBooks = new LinkedHashSet<>(controls.listBooks(RiskScope.FIRM));
    Set<Long> listedBooks = Set.copyOf(unassignedBooks);
    List<ParentEntry> parents = new ArrayList<>();
    for (RiskScope scope :
        Stream.concat(controls.listDesks().stream(), Stream.of(RiskScope.FIRM)).toList()) {
      LimitUsage usage = controls.getUsage(scope);
      parents.add(
          new ParentEntry(
              scope.equals(RiskScope.FIRM) ? "" : registry.formatId(scope.id()),
              usage.netLimit(),
              usage.grossLimit(),
              usage.books().stream()
                  .filter(unassignedBooks::remove)
                  .map(registry::formatId)
                  .toList(),
              controls.listHalts(scope)));
    }
    List<BookEntry> books = new ArrayList<>();
    for (long book : bookIds) {
      // A book that has been removed from the hierarchy refuses orders, so its import stays halted.
      if (listedBooks.contains(book) || !controls.needsVerification(book)) {
        LimitUsage usage = controls.getUsage(RiskScope.ofBook(book));
        books.add(
            new BookEntry(
                registry.formatId(book),
                usage.grossLimit(),
                usage.maxOrderAmount(),
                usage.collarBasisPoints(),
                controls.listPositionLimits(book).entrySet().stream()
                    .map(entry ->
                        new PositionLimit(registry.getInstrument(entry.getKey()), entry.getValue()))
                    .toList(),
                controls.listHalts(RiskScope.ofBook(book))));
      }
    }
    return new ControlFile(0, books, parents);
  }

  /** Returns null if the position file has none beside it. */
  static @Nullable ControlFile findFile(Path positionFile) {
    Path path = getPath(positionFile);
    try {
      return Files.exists(path) ? MAPPER.readValue(path, ControlFile.class) : null;
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(
          path
              + " must be as 'stategrid export' wrote it, or absent: "
              + exception.getOriginalMessage(),
          exception);
    }
  }

  /** Returns false if the position file is another export's, or was edited. */
  boolean matchesFile(Path positionFile) throws IOException {
    return positionChecksum == computeChecksum(positionFile);
  }

  private static long computeChecksum(Path path) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(path), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue();
    }
  }

  void writeFile(Path positionFile) throws IOException {
    Files.write(
        getPath(positionFile),
        MAPPER.writeValueAsBytes(new ControlFile(computeChecksum(positionFile), books, parents)),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
  }

  /**
   * Gives the halted {@code bookIds} their limits, halts and parents. A parent keeps the limits
   * that it has in this cluster. Returns the books that need no {@link Halt#UNSPECIFIED_REASON}
   * now.
   */
  List<Long> restoreControls(Grid grid, Set<Long> bookIds) {
    RiskControls controls = new RiskControls(grid);
    Registry registry = new Registry(grid);
    Set<String> names = bookIds.stream().map(registry::formatId).collect(Collectors.toSet());
    List<Long> restoredBooks = new ArrayList<>();
    for (BookEntry book : books) {
      if (names.contains(book.name())) {
        RiskScope scope = RiskScope.ofBook(registry.getBookId(book.name()));
        restoreBook(controls, registry, scope, book);
        if (book.halts().stream()
            .noneMatch(halt -> halt.reason().equals(Halt.UNSPECIFIED_REASON))) {
          restoredBooks.add(scope.id());
        }
      }
    }
    for (ParentEntry parent : parents) {
      List<Long> members =
          parent.books().stream().filter(names::contains).map(registry::getBookId).toList();
      if (parent.desk().isEmpty() || !members.isEmpty()) {
        restoreParent(controls, getScope(registry, parent.desk()), parent, members);
      }
    }
    return restoredBooks;
  }

  private static void restoreBook(
      RiskControls controls, Registry registry, RiskScope scope, BookEntry book) {
    controls.changeLimits(
        scope,
        new LimitChange()
            .setGrossLimit(book.grossLimit())
            .setMaxOrderAmount(book.maxOrderAmount())
            .setPriceCollar(book.collarBasisPoints()));
    for (List<PositionLimit> batch : divideList(book.positionLimits())) {
      LimitChange change = new LimitChange();
      for (PositionLimit limit : batch) {
        Instrument instrument = limit.instrument();
        change.setEncodedPositionLimit(
            Firm.isNamed(instrument.id())
                ? registry.registerInstrument(instrument.withId(0))
                : instrument,
            limit.maxQuantity());
      }
      controls.changeLimits(scope, change);
    }
    restoreHalts(controls, scope, book.halts());
  }

  private static void restoreParent(
      RiskControls controls, RiskScope scope, ParentEntry parent, List<Long> members) {
    divideList(members)
        .forEach(batch -> controls.changeLimits(scope, new LimitChange().addBooks(batch)));
    LimitUsage usage = controls.getUsage(scope);
    boolean hasLimit = Math.min(usage.netLimit(), usage.grossLimit()) != LimitChange.NO_LIMIT;
    if (!hasLimit && Math.min(parent.netLimit(), parent.grossLimit()) != LimitChange.NO_LIMIT) {
      controls.changeLimits(
          scope,
          new LimitChange().setNetLimit(parent.netLimit()).setGrossLimit(parent.grossLimit()));
    }
    restoreHalts(controls, scope, parent.halts());
  }

  /** The firm's halt sets its own copies in the books. */
  private static void restoreHalts(RiskControls controls, RiskScope scope, List<Halt> halts) {
    halts.stream()
        .filter(halt ->
            scope.kind() != RiskScope.Kind.BOOK || !halt.reason().startsWith(Halt.FIRM_PREFIX))
        .forEach(halt -> controls.haltScope(scope, halt.reason(), halt.reduceOnly()));
  }

  private static RiskScope getScope(Registry registry, String desk) {
    if (desk.isEmpty()) {
      return RiskScope.FIRM;
    }
    return RiskScope.ofDesk(
        Registry.isId(desk) ? registry.getDeskId(desk) : registry.registerDesk(desk));
  }

  private static <T> List<List<T>> divideList(List<T> items) {
    return items.stream().gather(Gatherers.windowFixed(MAX_CHANGE_LENGTH)).toList();
  }
}
