package io.stategrid.cli.operator;

import static io.stategrid.cli.csv.PositionWriter.formatAmount;

import io.stategrid.Grid;
import io.stategrid.cli.csv.Book;
import io.stategrid.cli.csv.BookState;
import io.stategrid.cli.csv.FileNames;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.operator.StoredBooks.StoredBook;
import io.stategrid.risk.BookClaim;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Halt;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.Position;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskScope;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds what would differ from a position file after the missing rows have been created. */
final class FileComparison {
  /**
   * @param isPartial whether a book may have positions that the file does not list
   * @param isResumed whether this import has passed the comparison before, so that any tick is
   *     newer than its file
   * @param dropsHistory whether open orders and execution ids may be lost
   * @param overwrites whether the file's quantities and mark prices replace the cluster's
   * @param overwritesLimits whether its limits do
   * @param wasComplete whether the file has completed its name before, and so must halt no book
   * @param keepsFills whether an interrupted run has passed the comparison with the same cutoff, so
   *     that a quantity differs only by later executions
   */
  record Options(
      boolean isPartial,
      boolean isResumed,
      boolean dropsHistory,
      boolean overwrites,
      boolean overwritesLimits,
      boolean wasComplete,
      boolean keepsFills) {}

  /** A position that the file omits, and that has had a quantity or an execution. */
  record OmittedPosition(long book, long instrument) {}

  private static final int MAX_LISTED_COUNT = 50;

  private final Grid grid;
  private final Registry registry;
  private final FileNames names;
  private final Options options;
  private final List<FxRate> newRates = new ArrayList<>();
  private final List<String> differences = new ArrayList<>();
  private final Set<Long> booksLosingOrders = new TreeSet<>();
  private final Set<Long> booksLosingLimits = new TreeSet<>();
  private final Set<Long> booksLosingExecutions = new TreeSet<>();
  private final List<OmittedPosition> omittedPositions = new ArrayList<>();
  private final Map<Long, Long> correctedLimitsByBook = new HashMap<>();
  private final Set<Long> booksKeepingLimits = new TreeSet<>();
  private final Set<Long> booksWithLowerLimits = new HashSet<>();
  private final List<Long> booksToHalt = new ArrayList<>();
  private final Set<Long> booksAwaitingLimits = new TreeSet<>();
  private final List<Book> unlistedBooks = new ArrayList<>();
  private final Set<Long> omittedBookIds = new TreeSet<>();
  private final Set<Long> booksWithOrders = new TreeSet<>();
  private final Set<String> expiredCurrencies = new TreeSet<>();
  private final Set<Long> booksWithExpiredRates = new TreeSet<>();
  private final List<Long> controlledBooks = new ArrayList<>();
  private final Set<Long> booksWithNewQuantities = new HashSet<>();
  private final Set<Long> absentBooks = new HashSet<>();
  private long openOrderCount;
  private long missingPositionCount;
  private long differenceCount;
  private long stateDifferenceCount;
  private long unlistedPositionCount;
  private long missingLimitCount;

  private FileComparison(Grid grid, FileNames names, Options options) {
    this.grid = grid;
    this.names = names;
    registry = new Registry(grid);
    this.options = options;
  }

  /** Compares {@code file} with a member that copies {@link StoredBooks#TABLES}. */
  static FileComparison compareFile(Grid grid, PositionFile file, Options options) {
    FileComparison comparison = new FileComparison(grid, file.names(), options);
    List.copyOf(file.names().getRatesByCurrency().values())
        .forEach(rate -> comparison.compareRate(file, rate));
    Map<Long, Book> remainingBooks = new HashMap<>();
    file.books().forEach(book -> remainingBooks.put(book.getId(), book));
    StoredBooks.scanBooks(
        grid,
        id -> {
          Book book = remainingBooks.get(id);
          return book != null && book.getState() != null && book.getState().hasExecutions();
        },
        stored -> {
          Book book = remainingBooks.remove(stored.id);
          if (!stored.orderIds.isEmpty()) {
            comparison.booksWithOrders.add(stored.id);
            comparison.openOrderCount += stored.orderIds.size();
          }
          if (book == null) {
            if (stored.positionsByInstrument.values().stream()
                .anyMatch(position -> position.quantity() != 0)) {
              comparison.omittedBookIds.add(stored.id);
            }
            comparison.unlistedBooks.add(new Book(stored.id));
          } else {
            comparison.compareBook(book, stored);
          }
        });
    remainingBooks.forEach((id, book) -> comparison.compareBook(book, new StoredBook(id)));
    return comparison;
  }

  /**
   * Restricts the corrections to the limits that differ from the name's earlier file. Returns
   * false, and corrects none, if that is unknown for a limit which differs from the cluster's.
   *
   * @param hasOtherBooks whether a book whose earlier limit is unknown counts as new in this file
   */
  boolean restrictLimitCorrections(Map<Long, Long> loadedLimitsByBook, boolean hasOtherBooks) {
    if (!hasOtherBooks
        && correctedLimitsByBook.keySet().stream()
            .anyMatch(
                book -> Objects.equals(loadedLimitsByBook.get(book), BookClaim.UNKNOWN_LIMIT))) {
      correctedLimitsByBook.clear();
      return false;
    }
    loadedLimitsByBook.forEach(correctedLimitsByBook::remove);
    return true;
  }

  /**
   * Keeps each limit that was lowered since this name's import loaded the file's value. A higher
   * one may precede that import, if a loss has left the book with the claim of an earlier day's
   * file.
   */
  void keepLoweredLimits(Map<Long, Long> loadedLimitsByBook) {
    loadedLimitsByBook.forEach((book, limit) -> {
      if (booksWithLowerLimits.contains(book) && correctedLimitsByBook.remove(book, limit)) {
        booksKeepingLimits.add(book);
      }
    });
  }

  Set<Long> getBooksKeepingLimits() {
    return booksKeepingLimits;
  }

  /** Returns whether the import must not proceed. */
  boolean hasObstacles() {
    long keptCount =
        differenceCount - (options.overwritesLimits() ? correctedLimitsByBook.size() : 0);
    return (options.overwrites() ? stateDifferenceCount : keptCount) > 0 || isLossRefused();
  }

  /** Returns whether {@link Options#overwrites} would remove a difference. */
  boolean hasCorrectableValues() {
    return differenceCount > stateDifferenceCount;
  }

  /** Replaces the omitted positions by those of {@code later}, a comparison of the same file. */
  void updateOmittedPositions(FileComparison later) {
    omittedPositions.clear();
    omittedPositions.addAll(later.omittedPositions);
  }

  List<OmittedPosition> getOmittedPositions() {
    return omittedPositions;
  }

  /** Returns the file's limit of each book that has another one. */
  Map<Long, Long> getCorrectedLimitsByBook() {
    return correctedLimitsByBook;
  }

  /** Returns the existing books that lose open orders or other limits. */
  List<Long> getBooksToHalt() {
    return booksToHalt;
  }

  /** Returns an empty book for each one of the cluster that the file omits. */
  List<Book> getUnlistedBooks() {
    return unlistedBooks;
  }

  /** Returns those of the unlisted books that are not flat. */
  Set<Long> getOmittedBookIds() {
    return omittedBookIds;
  }

  String formatOmittedBooks() {
    return formatNames(registry, omittedBookIds);
  }

  /** Returns the rates that the load must store. */
  List<FxRate> getNewRates() {
    return newRates;
  }

  /** Returns how many of the file's positions the load must create. */
  long getMissingPositionCount() {
    return missingPositionCount;
  }

  /**
   * Returns whether the book's open orders or other limits are in neither the file nor the cluster.
   */
  boolean needsHalt(long book) {
    return booksLosingOrders.contains(book) || booksLosingLimits.contains(book);
  }

  /**
   * Gives those of {@code restoredBooks} that lack their other limits a halt of the import's own,
   * which it can end also after an interruption. Returns those that exist and need it now.
   */
  List<Long> awaitLimits(Set<Long> restoredBooks) {
    booksLosingLimits.stream().filter(restoredBooks::contains).forEach(booksAwaitingLimits::add);
    booksLosingLimits.removeAll(booksAwaitingLimits);
    List<Long> existingBooks = booksToHalt.stream().filter(booksAwaitingLimits::contains).toList();
    booksToHalt.removeIf(book -> !needsHalt(book));
    return existingBooks;
  }

  boolean awaitsLimits(long book) {
    return booksAwaitingLimits.contains(book);
  }

  /** Returns the books whose parent, other limits or halts the cluster lacks. */
  Set<Long> getBooksLosingLimits() {
    return booksLosingLimits;
  }

  /** Returns the books that have a parent, other limits or halts in the file and in the cluster. */
  List<Long> getControlledBooks() {
    return controlledBooks;
  }

  /** Returns whether the load creates a position of {@code book} that is not flat. */
  boolean hasNewQuantity(long book) {
    return booksWithNewQuantities.contains(book);
  }

  /**
   * Returns whether the book is an export's, and the cluster already has its quantities and
   * executions.
   */
  boolean isOwnExport(Book book) {
    return book.getExportedMarkTimeMs() != 0
        && !options.isResumed()
        && !absentBooks.contains(book.getId())
        && !booksLosingExecutions.contains(book.getId())
        && !hasNewQuantity(book.getId());
  }

  void printResult(PrintWriter output) {
    if (differenceCount > 0) {
      output.printf("%d values in the cluster differ from the file:%n", differenceCount);
      differences.forEach(difference -> output.println("  " + difference));
      if (differenceCount > differences.size()) {
        output.printf("  and %d more%n", differenceCount - differences.size());
      }
    }
    if (stateDifferenceCount > 0) {
      output.println(
          "No import changes an existing book's halted, reserved or max_mark_age_seconds. To keep"
              + " the cluster's values, pass --ignore-column for each of these three.");
    }
    if (unlistedPositionCount > 0 && !options.overwrites()) {
      output.println(
          "If the file has only some positions of its books on purpose, pass --partial.");
    }
    printLoss(booksLosingOrders, "open orders, whose reservations would be missing", output);
    printLoss(
        booksLosingExecutions,
        "execution ids, so a resent fill or RESERVE would be booked twice",
        output);
    if (isLossRefused()) {
      output.println(
          "If this cluster has traded since its export, export it again. Otherwise start the"
              + " members on their data directories instead. If those are lost, pass"
              + " --drop-orders-and-executions, which halts the books that had open orders.");
    }
    if (!hasObstacles()) {
      printCount(
          missingLimitCount, "%d books have no limit, and reject every reservation.%n", output);
      if (!expiredCurrencies.isEmpty()) {
        output.printf(
            "The cluster's FX rates of %s have expired in the books %s, which refuse orders in"
                + " those currencies until a publisher sends a rate. To set one, repeat the import"
                + " with --fx-rate CODE=RATE.%n",
            expiredCurrencies, formatNames(registry, booksWithExpiredRates));
      }
      if (openOrderCount > 0) {
        output.printf(
            "%d open orders stay reserved in the books %s. To close those that have ended, see"
                + " 'stategrid reconcile --help'.%n",
            openOrderCount, formatNames(registry, booksWithOrders));
      }
    }
  }

  private boolean isLossRefused() {
    return !options.dropsHistory()
        && !(booksLosingOrders.isEmpty() && booksLosingExecutions.isEmpty());
  }

  /** A rate that the file states is set as its marks are. One that it lacks is the cluster's. */
  private void compareRate(PositionFile file, FxRate rate) {
    FxRate stored = registry.findFxRate(rate.currency());
    boolean isSame = stored == null || stored.rate() == rate.rate();
    boolean isExpired = !hasValidMark(file, rate.currency());
    Long exportedTimeMs = names.getExportedRateTimesMs().get(rate.currency());
    if (stored != null
        && (rate.timeMs() != 0
            || (isSame && exportedTimeMs != null && exportedTimeMs <= stored.timeMs())
            || isExpired
            || (!isSame && options.isResumed() && !options.overwrites()))) {
      file.names().putRate(stored);
    } else {
      boolean isBackdated = exportedTimeMs != null && exportedTimeMs > 0;
      newRates.add(
          isExpired
              ? rate.createExpiredCopy()
              : isBackdated
                  ? rate.createBackdatedCopy(Objects.requireNonNull(exportedTimeMs))
                  : rate);
      if (stored != null) {
        compareValue(
            "currency=" + rate.currency(), "fx_rate", rate.decodeRate(), stored.decodeRate());
      }
    }
  }

  /** An export has none if the rate has expired, and must not renew it. */
  private static boolean hasValidMark(PositionFile file, String currency) {
    for (Book book : file.books()) {
      for (int index = 0; index < book.getPositionCount(); index++) {
        long instrument = book.getInstrument(index);
        if (!book.isMarkInvalid(index)
            && Firm.hasTerms(instrument)
            && file.names().getInstrument(instrument).currency().equals(currency)) {
          return true;
        }
      }
    }
    return false;
  }

  private void compareBook(Book book, StoredBook stored) {
    BookLimit storedLimit = stored.limit;
    Long limit = book.getLimit();
    if (book.isLimitAmbiguous()
        && (storedLimit == null || !Objects.equals(limit, storedLimit.limit()))) {
      throw new IllegalArgumentException(
          "book=%s has a new limit on a row in a foreign currency, so it may be in either. If it is in the base currency, pass --base-currency %s. Nothing was loaded"
              .formatted(names.formatBook(book.getId()), registry.getBaseCurrency()));
    }
    missingLimitCount += limit == null && storedLimit == null ? 1 : 0;
    if (limit != null && storedLimit != null && limit != storedLimit.limit()) {
      correctedLimitsByBook.put(book.getId(), limit);
      if (storedLimit.limit() < limit) {
        booksWithLowerLimits.add(book.getId());
      }
      compareValue(
          "book=" + registry.formatId(book.getId()),
          "limit",
          formatAmount(limit),
          formatAmount(storedLimit.limit()));
    }
    if (stored.exposure == null) {
      absentBooks.add(book.getId());
    }
    BookState state = book.getState();
    if (state != null) {
      if (book.hasOtherLimits() && stored.hasOtherLimits) {
        controlledBooks.add(book.getId());
      }
      if (book.hasOtherLimits() && !state.halted() && hasOnlyFirmHalts(stored)) {
        book.setHaltFromCluster();
        state = state.withHalt(); // An earlier import has copied the firm's halt into the book.
        book.setState(state);
      }
      boolean mayAwaitLimits =
          options.isResumed() && storedLimit != null && storedLimit.halted() && !state.halted();
      // The flag may stand for more than the firm's halts and limits, until those are restored.
      boolean hasStoredLimits =
          (book.hasHaltFromCluster() ? stored.hasParentOrLimits : stored.hasOtherLimits)
              || (options.wasComplete()
                  && storedLimit != null
                  && new RiskControls(grid).hasFirmRestrictions());
      if (book.hasOtherLimits() && (!hasStoredLimits || mayAwaitLimits)) {
        booksLosingLimits.add(book.getId());
      }
      if (!book.hasStateValues()) {
        state = state.withValuesOf(stored.getState());
        book.setState(state); // The load must find it unchanged.
      }
      long previousCount = differenceCount;
      compareState(state, stored);
      stateDifferenceCount += differenceCount - previousCount;
    }
    for (int index = 0; index < book.getPositionCount(); index++) {
      checkRateAge(book, index, storedLimit == null ? 0 : storedLimit.maxMarkAgeSeconds());
      Position position = stored.positionsByInstrument.remove(book.getInstrument(index));
      // A fill that creates a position gives it only its own price.
      if (position == null
          || position.markOnly()
          || (options.keepsFills() && position.markSequence() != 0)) {
        missingPositionCount++;
        if (book.getQuantity(index) != 0) {
          booksWithNewQuantities.add(book.getId());
        }
      } else {
        comparePosition(book, index, position);
      }
    }
    if (!options.isPartial()) {
      new TreeMap<>(stored.positionsByInstrument)
          .forEach((instrument, position) -> {
            if (position.quantity() != 0 || position.fillChecksum() != 0) {
              omittedPositions.add(new OmittedPosition(book.getId(), instrument));
            }
            if (position.quantity() != 0 && !isChangedByFill(position)) {
              unlistedPositionCount++;
              compareValue(
                  formatPosition(book, instrument),
                  "quantity",
                  "absent",
                  Instrument.decodeQuantity(
                      position.quantity(), Firm.getQuantityDecimalPlaces(instrument)));
            }
          });
    }
  }

  private boolean hasOnlyFirmHalts(StoredBook stored) {
    return stored.limit != null
        && stored.limit.halted()
        && new RiskControls(grid)
            .readHalts(RiskScope.ofBook(stored.id)).stream()
                .allMatch(halt -> halt.reason().startsWith(Halt.FIRM_PREFIX));
  }

  private void checkRateAge(Book book, int index, int maxMarkAgeSeconds) {
    long instrument = book.getInstrument(index);
    FxRate rate =
        Firm.hasTerms(instrument)
            ? names.getRatesByCurrency().get(names.getInstrument(instrument).currency())
            : null;
    if (rate != null && !rate.isValid(System.currentTimeMillis(), maxMarkAgeSeconds)) {
      expiredCurrencies.add(rate.currency());
      booksWithExpiredRates.add(book.getId());
    }
  }

  private void compareState(BookState state, StoredBook stored) {
    BookLimit storedLimit = stored.limit;
    BookState storedState = stored.getState();
    // Only equal checksums show that this cluster has them. It may be a standby or a restored copy.
    if (state.hasOpenOrders()
        && !storedState.hasOpenOrders()
        && StoredBooks.isUnreconciled(grid, stored)) {
      storedState = storedState.withMissingReports();
    }
    if (state.hasOpenOrders()
        && (state.ordersChecksum() == 0
            || (state.ordersChecksum() != storedState.ordersChecksum()
                && state.ordersChecksum() != stored.getEarlierReleaseState().ordersChecksum()))) {
      booksLosingOrders.add(stored.id);
    }
    if (state.hasExecutions()
        && (state.executionsChecksum() == 0
            || (state.executionsChecksum() != storedState.executionsChecksum()
                && state.executionsChecksum()
                    != stored.getEarlierReleaseState().executionsChecksum()))) {
      booksLosingExecutions.add(stored.id);
    }
    if (storedLimit != null) {
      String location = "book=" + registry.formatId(stored.id);
      if (!needsHalt(stored.id) || options.wasComplete()) {
        compareValue(
            location, "halted", state.halted() || needsHalt(stored.id), storedState.halted());
      } else {
        // An existing halt is no substitute, because its resumption would let the book trade.
        booksToHalt.add(stored.id);
      }
      compareValue(
          location,
          "reserved",
          formatAmount(state.reserved()),
          formatAmount(storedState.reserved()));
      compareValue(
          location,
          "max_mark_age_seconds",
          state.maxMarkAgeSeconds(),
          storedState.maxMarkAgeSeconds());
    }
  }

  private void comparePosition(Book book, int index, Position position) {
    // A price of 0 invalidates the mark, and keeps the stored price.
    long markPrice =
        book.getMarkPrice(index) == 0 ? position.markPrice() : book.getMarkPrice(index);
    long quantity = isChangedByFill(position) ? position.quantity() : book.getQuantity(index);
    if (position.quantity() == quantity && position.markPrice() == markPrice) {
      return;
    }
    if (differenceCount >= MAX_LISTED_COUNT) {
      differenceCount += position.quantity() == quantity ? 0 : 1;
      differenceCount +=
          position.markPrice() == markPrice || (position.ticked() && options.isResumed()) ? 0 : 1;
      return;
    }
    Instrument instrument = registry.getInstrument(book.getInstrument(index));
    String location = formatPosition(book, instrument.id());
    compareValue(
        location,
        "quantity",
        instrument.decodeQuantity(quantity),
        instrument.decodeQuantity(position.quantity()));
    if (!(position.ticked() && options.isResumed())) {
      compareValue(
          location,
          "mark_price",
          instrument.decodePrice(markPrice),
          instrument.decodePrice(position.markPrice()));
    }
  }

  private boolean isChangedByFill(Position position) {
    return options.keepsFills() && position.fillChecksum() != 0;
  }

  private void compareValue(String location, String name, Object fileValue, Object storedValue) {
    if (!fileValue.equals(storedValue) && ++differenceCount <= MAX_LISTED_COUNT) {
      differences.add(
          "%s: %s is %s in the file, but %s in the cluster"
              .formatted(location, name, fileValue, storedValue));
    }
  }

  private String formatPosition(Book book, long instrument) {
    return "book="
        + registry.formatId(book.getId())
        + " instrument="
        + registry.formatId(instrument);
  }

  private void printLoss(Set<Long> books, String loss, PrintWriter output) {
    if (!books.isEmpty()) {
      output.printf(
          "The file does not have, and this cluster may not have, the books' %s: %s%n",
          loss, formatIds(books.stream().map(names::formatBook).toList()));
    }
  }

  private static void printCount(long count, String format, PrintWriter output) {
    if (count > 0) {
      output.print(format.formatted(count));
    }
  }

  static String formatNames(Registry registry, Collection<Long> ids) {
    return formatIds(registry.formatIds(ids));
  }

  static String formatIds(Collection<?> ids) {
    return ids.stream().limit(MAX_LISTED_COUNT).toList()
        + (ids.size() > MAX_LISTED_COUNT
            ? " and " + (ids.size() - MAX_LISTED_COUNT) + " more"
            : "");
  }
}
