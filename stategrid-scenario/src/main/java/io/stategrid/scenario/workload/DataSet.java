package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.DataSpec;
import io.stategrid.scenario.definition.Fault;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.InitialState;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a scenario, numbered densely and grouped by book. A book holds a cyclic range of
 * instruments that starts at a seeded offset, so memory grows with the books and not the positions.
 * Immutable.
 */
public final class DataSet implements InitialState {
  /** The limit of every book without orders: a few reservations, so that busy books reject some. */
  static final long BOOK_LIMIT = 6_000;

  static final long MIN_PRICE = 9_000;
  static final int PRICE_RANGE = 2_000;

  private static final long MAX_INITIAL_QUANTITY = 1_000;
  private static final long SEED_SALT = 1;

  private final DataSpec spec;
  private final int[] firstPositions;
  private final int[] firstInstruments;
  private final KeyPermutation hotPositions;
  private final KeyPermutation accessRanks;
  private final long valueSeed;

  /** The book of every {@code 1 << guideShift}th position: the start of a short linear search. */
  private final int[] guideBooks;

  private final int guideShift;
  private final @Nullable LimitPlan limitPlan;
  private final boolean hasUnrecordedUpdates;

  /** Derives the data set from a scenario's {@code data} and {@code seed}. */
  public DataSet(Scenario scenario) {
    spec = scenario.data();
    FastRandom random = new FastRandom(scenario.seed(), SEED_SALT);
    firstPositions = computeFirstPositions(spec);
    firstInstruments = random.ints(spec.bookCount(), 0, spec.instrumentCount()).toArray();
    hotPositions = new KeyPermutation(spec.positionCount(), random);
    valueSeed = random.nextLong();
    accessRanks = PositionChooser.createPermutation(scenario, 0).createInverse();
    int meanBookSize = spec.positionCount() / spec.bookCount();
    guideShift = 31 - Integer.numberOfLeadingZeros(Math.max(1, meanBookSize / 2));
    guideBooks = new int[((spec.positionCount() - 1) >> guideShift) + 1];
    Arrays.setAll(
        guideBooks, index -> findBook(index << guideShift, guideBooks[Math.max(0, index - 1)]));
    hasUnrecordedUpdates =
        scenario.hasOrders()
            || scenario.faults().stream().anyMatch(fault -> fault.action() == Fault.Action.HALT);
    limitPlan = scenario.hasOrders() ? new LimitPlan(scenario, this) : null;
  }

  /** Returns the number of books. A book's index is its routing key. */
  @Override
  public int getBookCount() {
    return spec.bookCount();
  }

  /** Returns the number of positions in all books. */
  public int getPositionCount() {
    return spec.positionCount();
  }

  @Override
  public int getFirstPosition(int book) {
    return firstPositions[book];
  }

  /** Returns the number of positions in a book, which may be 0. */
  public int getBookSize(int book) {
    return firstPositions[book + 1] - firstPositions[book];
  }

  /** Returns the book of a position. */
  public int getBook(int positionIndex) {
    return findBook(positionIndex, guideBooks[positionIndex >> guideShift]);
  }

  /** Returns the instrument of a position. */
  public int getInstrument(int positionIndex) {
    return getInstrument(getBook(positionIndex), positionIndex);
  }

  /** Returns the instrument of a position whose book is known. */
  public int getInstrument(int book, int positionIndex) {
    int instrument = firstInstruments[book] + (positionIndex - firstPositions[book]);
    return instrument < spec.instrumentCount() ? instrument : instrument - spec.instrumentCount();
  }

  /** Returns the index of a book's position in an instrument, or -1 if the book has none. */
  public int findPosition(int book, int instrument) {
    int offset = instrument - firstInstruments[book];
    if (offset < 0) {
      offset += spec.instrumentCount();
    }
    return offset < getBookSize(book) ? firstPositions[book] + offset : -1;
  }

  /** Returns the position of the entry at an index of {@code hot_keys}, in every phase. */
  public int getHotPosition(int hotKeyIndex) {
    return hotPositions.getIndex(hotKeyIndex);
  }

  @Override
  public int getAccessRank(int positionIndex) {
    return accessRanks.getIndex(positionIndex);
  }

  @Override
  public long getQuantity(int positionIndex) {
    return Math.floorMod(Hashing.hash(valueSeed + positionIndex), 2 * MAX_INITIAL_QUANTITY + 1)
        - MAX_INITIAL_QUANTITY;
  }

  @Override
  public long getMarkPrice(int positionIndex) {
    return MIN_PRICE + Math.floorMod(Hashing.hash(~valueSeed + positionIndex), PRICE_RANGE);
  }

  @Override
  public long getLimit(int book) {
    return limitPlan == null ? BOOK_LIMIT : limitPlan.getBookLimit(book);
  }

  /** Requires a scenario with orders. */
  public LimitPlan getLimitPlan() {
    return Objects.requireNonNull(limitPlan);
  }

  @Override
  public boolean hasUnrecordedUpdates() {
    return hasUnrecordedUpdates;
  }

  private int findBook(int positionIndex, int firstCandidate) {
    // The first step is branch-free, because it is unpredictable and usually the only one.
    int book = firstCandidate + ((firstPositions[firstCandidate + 1] - 1 - positionIndex) >>> 31);
    while (firstPositions[book + 1] <= positionIndex) {
      book++;
    }
    return book;
  }

  /** Gives each book its Zipf share; what exceeds the instruments goes to the next book. */
  private static int[] computeFirstPositions(DataSpec spec) {
    int bookCount = spec.bookCount();
    double[] cumulativeWeights = new double[bookCount + 1];
    for (int book = 0; book < bookCount; book++) {
      cumulativeWeights[book + 1] =
          cumulativeWeights[book] + Math.pow(book + 1, -spec.bookSizeSkew());
    }
    int[] firstPositions = new int[bookCount + 1];
    for (int book = 1; book <= bookCount; book++) {
      double share = cumulativeWeights[book] / cumulativeWeights[bookCount];
      long end = Math.round(share * spec.positionCount());
      firstPositions[book] =
          (int) Math.min(end, (long) firstPositions[book - 1] + spec.instrumentCount());
    }
    return firstPositions;
  }
}
