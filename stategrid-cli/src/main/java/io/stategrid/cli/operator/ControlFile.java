package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.Table;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.ExportFiles;
import io.stategrid.cli.csv.PositionWriter;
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
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The hierarchy, and the limits and halts that no column of a position file holds. An export writes
 * them as JSON beside its file.
 *
 * @param positionChecksum that of the position file; 0 until it is written
 */
record ControlFile(
    long positionChecksum,
    List<BookEntry> books,
    List<ParentEntry> parents,
    List<String> detachedBooks) {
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
      String desk, long netLimit, long grossLimit, List<String> books, List<Halt> halts) {
    boolean hasLimit() {
      return Math.min(netLimit, grossLimit) != LimitChange.NO_LIMIT;
    }
  }

  /** What the exporting member must copy. */
  static final List<Table<?>> TABLES =
      Stream.concat(OrderChecker.TABLES.stream(), RiskControls.SCANNED_TABLES.stream())
          .distinct()
          .toList();

  /** Ends the key of a book's desk in {@link #listValues}. */
  static final String DESK_KEY_SUFFIX = ": desk";

  /** The value of a reduce-only halt in {@link #listValues}. */
  static final String REDUCE_ONLY_VALUE = "reduce-only";

  private static final String PREFIXED_HALT_REASON = "import: a halt that the firm lacked";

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

  /**
   * Reads the parents, {@code bookIds} and which of {@code allBooks} are detached, each at its own
   * instant.
   */
  static ControlFile readCluster(Grid grid, List<Long> bookIds, List<Book> allBooks) {
    return readParents(grid, allBooks).readBooks(grid, bookIds);
  }

  /** Works as {@link #readCluster} does, but reads no book's entry. */
  static ControlFile readParents(Grid grid, List<Book> allBooks) {
    RiskControls controls = new RiskControls(grid);
    Registry registry = new Registry(grid);
    Set<Long> unassignedBooks = new LinkedHashSet<>(controls.listBooks(RiskScope.FIRM));
    List<ParentEntry> parents = new ArrayList<>();
    for (RiskScope scope :
        Stream.of(controls.listDesks(), controls.listEmptyDesks(), List.of(RiskScope.FIRM))
            .flatMap(List::stream)
            .toList()) {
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
    return new ControlFile(
        0,
        List.of(),
        parents,
        allBooks.stream()
            .map(Book::getId)
            .filter(controls::isDetached)
            .map(registry::formatId)
            .sorted()
            .toList());
  }

  /** Returns this file with the entries of {@code bookIds}. */
  ControlFile readBooks(Grid grid, List<Long> bookIds) {
    RiskControls controls = new RiskControls(grid);
    Registry registry = new Registry(grid);
    Set<String> listedBooks =
        parents.stream().flatMap(parent -> parent.books().stream()).collect(Collectors.toSet());
    List<BookEntry> books = new ArrayList<>();
    for (long book : bookIds) {
      List<Halt> halts = controls.listHalts(RiskScope.ofBook(book));
      // A book that has been removed from the hierarchy, or that has only some of its limits,
      // refuses orders. So its import stays halted.
      if ((listedBooks.contains(registry.formatId(book)) || !controls.needsVerification(book))
          && halts.stream().noneMatch(halt -> halt.reason().equals(Halt.IMPORT_REASON))) {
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
                halts));
      }
    }
    return new ControlFile(0, books, parents, detachedBooks);
  }

  /** Selects, by name, the books that a halt or a limit of the firm binds without a listing. */
  Predicate<String> selectBooksBoundByFirm() {
    ParentEntry firm = parents.getLast();
    Set<String> exemptBooks = Set.copyOf(detachedBooks);
    return name -> !firm.halts().isEmpty() || (firm.hasLimit() && !exemptBooks.contains(name));
  }

  /** Returns a digest of all values but the halts' times, with at most 10 digits. */
  long computeDigest() {
    CRC32C checksum = new CRC32C();
    checksum.update(listValues().toString().getBytes(StandardCharsets.UTF_8));
    return checksum.getValue();
  }

  /** Returns each limit, halt and parent of a book, by a key such as {@code desk=A: net_limit}. */
  SortedMap<String, String> listValues() {
    SortedMap<String, String> values = new TreeMap<>();
    for (BookEntry book : books) {
      String scope = "book=" + book.name();
      putAmount(values, scope + ": gross_limit", book.grossLimit());
      putAmount(values, scope + ": max_order", book.maxOrderAmount());
      if (book.collarBasisPoints() != LimitChange.NO_LIMIT) {
        values.put(scope + ": collar", BigDecimal.valueOf(book.collarBasisPoints(), 2) + "%");
      }
      for (PositionLimit limit : book.positionLimits()) {
        values.put(
            scope + " instrument=" + limit.instrument().name() + ": max_position",
            limit.instrument().decodeQuantity(limit.maxQuantity()).toPlainString());
      }
      putHalts(values, scope, book.halts());
    }
    for (ParentEntry parent : parents) {
      String scope = parent.desk().isEmpty() ? "firm" : "desk=" + parent.desk();
      putAmount(values, scope + ": net_limit", parent.netLimit());
      putAmount(values, scope + ": gross_limit", parent.grossLimit());
      putHalts(values, scope, parent.halts());
      for (String book : parent.books()) {
        values.put("book=" + book + ": listed", "true");
        if (!parent.desk().isEmpty()) {
          values.put("book=" + book + DESK_KEY_SUFFIX, parent.desk());
        }
      }
    }
    detachedBooks.forEach(book -> values.put("book=" + book + ": detached", "true"));
    return values;
  }

  private static void putAmount(Map<String, String> values, String key, long amount) {
    if (amount != LimitChange.NO_LIMIT) {
      values.put(key, PositionWriter.formatAmount(amount));
    }
  }

  private static void putHalts(Map<String, String> values, String scope, List<Halt> halts) {
    for (Halt halt : halts) {
      values.put(scope + ": halt " + halt.reason(), halt.reduceOnly() ? REDUCE_ONLY_VALUE : "full");
    }
  }

  /** Returns null if the position file has none beside it. */
  static @Nullable ControlFile findFile(Path positionFile) {
    // Release 0.4 had no detached books.
    return readJson(getPath(positionFile), ControlFile.class, "detachedBooks");
  }

  static byte[] encodeJson(Object content) {
    return MAPPER.writeValueAsBytes(content);
  }

  /**
   * Returns null if {@code path} does not exist. A missing one of {@code optionalLists} is empty.
   */
  static <T> @Nullable T readJson(Path path, Class<T> type, String... optionalLists) {
    if (!Files.exists(path)) {
      return null;
    }
    try {
      ObjectNode content = MAPPER.readValue(path, ObjectNode.class);
      Stream.of(optionalLists).forEach(content::withArrayProperty);
      return MAPPER.treeToValue(content, type);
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
    return positionChecksum == ExportFiles.computeChecksum(positionFile);
  }

  byte[] encodeFile(long checksum) {
    return encodeJson(new ControlFile(checksum, books, parents, detachedBooks));
  }

  /**
   * Sets each limit, halt and parent of this file, and removes none of the cluster's. It then ends
   * each {@link Halt#IMPORT_REASON}.
   */
  void restoreControls(Grid grid) {
    RiskControls controls = new RiskControls(grid);
    Registry registry = new Registry(grid);
    for (BookEntry book : books) {
      RiskScope scope = RiskScope.ofBook(registry.getBookId(book.name()));
      restoreBook(controls, registry, scope, book);
      restorePrefixedHalts(controls, scope, book.halts());
    }
    for (String name : detachedBooks) {
      long book = registry.getBookId(name);
      if (!controls.needsVerification(book)) {
        controls.detachBook(book);
      }
    }
    for (ParentEntry parent : parents) {
      List<Long> members = parent.books().stream().map(registry::getBookId).toList();
      restoreParent(controls, getScope(registry, parent.desk()), parent, members);
    }
    listBooks(registry)
        .forEach(book -> controls.resumeScope(RiskScope.ofBook(book), Halt.IMPORT_REASON));
  }

  Set<Long> listBooks(Registry registry) {
    return books.stream().map(book -> registry.getBookId(book.name())).collect(Collectors.toSet());
  }

  /** Returns {@code limit}, or {@code storedLimit} if the file has none. */
  private static long selectLimit(long limit, long storedLimit) {
    return limit == LimitChange.NO_LIMIT ? storedLimit : limit;
  }

  private static void restoreBook(
      RiskControls controls, Registry registry, RiskScope scope, BookEntry book) {
    LimitUsage stored = controls.getUsage(scope);
    controls.changeLimits(
        scope,
        new LimitChange()
            .setGrossLimit(selectLimit(book.grossLimit(), stored.grossLimit()))
            .setMaxOrderAmount(selectLimit(book.maxOrderAmount(), stored.maxOrderAmount()))
            .setPriceCollar(selectLimit(book.collarBasisPoints(), stored.collarBasisPoints())));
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
    if (members.isEmpty() && scope.kind() == RiskScope.Kind.DESK) {
      controls.changeLimits(scope, new LimitChange().createDesk());
    }
    divideList(members)
        .forEach(batch -> controls.changeLimits(scope, new LimitChange().addBooks(batch)));
    if (parent.hasLimit()) {
      LimitChange change = new LimitChange();
      if (parent.netLimit() != LimitChange.NO_LIMIT) {
        change.setNetLimit(parent.netLimit());
      }
      if (parent.grossLimit() != LimitChange.NO_LIMIT) {
        change.setGrossLimit(parent.grossLimit());
      }
      controls.changeLimits(scope, change);
    }
    restoreHalts(controls, scope, parent.halts());
  }

  /** Release 0.4 allowed the firm's prefix in a book's own halt, which now needs another reason. */
  private void restorePrefixedHalts(RiskControls controls, RiskScope scope, List<Halt> halts) {
    List<Halt> ownHalts =
        halts.stream()
            .filter(halt -> halt.reason().startsWith(Halt.FIRM_PREFIX))
            .filter(halt ->
                !hasReason(
                    parents.getLast().halts(), halt.reason().substring(Halt.FIRM_PREFIX.length())))
            .filter(halt -> !hasReason(controls.readHalts(scope), halt.reason()))
            .toList();
    if (!ownHalts.isEmpty()) {
      boolean isReduceOnly = ownHalts.stream().allMatch(Halt::reduceOnly);
      restoreHalts(controls, scope, List.of(new Halt(PREFIXED_HALT_REASON, isReduceOnly, 0)));
    }
  }

  private static boolean hasReason(List<Halt> halts, String reason) {
    return halts.stream().anyMatch(halt -> halt.reason().equals(reason));
  }

  /** A full halt stays full. The firm's halt sets its own copies in the books. */
  private static void restoreHalts(RiskControls controls, RiskScope scope, List<Halt> halts) {
    Set<String> fullReasons =
        controls.listHalts(scope).stream()
            .filter(halt -> !halt.reduceOnly())
            .map(Halt::reason)
            .collect(Collectors.toSet());
    halts.stream()
        .filter(halt ->
            scope.kind() != RiskScope.Kind.BOOK || !halt.reason().startsWith(Halt.FIRM_PREFIX))
        .forEach(halt ->
            controls.haltScope(
                scope, halt.reason(), halt.reduceOnly() && !fullReasons.contains(halt.reason())));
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
