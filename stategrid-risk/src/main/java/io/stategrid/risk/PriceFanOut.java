package io.stategrid.risk;

import io.stategrid.ChangeListener;
import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a {@link PricePublisher}. Only its thread may call a method other than an offer. */
final class PriceFanOut implements ChangeListener<Position>, AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(PricePublisher.class.getName());
  private static final int BUFFER_SIZE = 16 << 20;
  private static final int MAX_IN_FLIGHT = 8192;
  private static final long RETRY_INTERVAL_NS = 50_000_000;
  private static final long TERMS_RETRY_INTERVAL_NS = 1_000_000_000;
  private static final long LOG_INTERVAL_NS = 10_000_000_000L;

  /** A mark's age starts when it is applied, so an older tick would look new to a new holder. */
  private static final long MAX_TICK_AGE_NS = 60_000_000_000L;

  private static final int PRICE = 1;
  private static final int RATE = 2;

  /** An instrument with its holders, and its newest tick, which its monitor guards. */
  private static final class Feed {
    final long instrument;
    final List<Holding> holdings = new ArrayList<>();
    long[] sortedBooks = new long[1];
    @Nullable Instrument terms;
    boolean hasTick;
    boolean isQueued;
    long price;
    long markTime;
    long tickTimeNs;

    Feed(long instrument) {
      this.instrument = instrument;
    }
  }

  /**
   * One book's position. It is in its partition's queue if it lacks values and has none in flight.
   */
  private static final class Holding {
    final int index;
    final long book;
    final Feed feed;
    final PartitionQueue queue;
    int missingValues;
    int sentValue;

    /** Prices and rates alternate, so that a stream of one cannot starve the other. */
    boolean hasSentRateLast;

    Holding(int index, long book, Feed feed, PartitionQueue queue) {
      this.index = index;
      this.book = book;
      this.feed = feed;
      this.queue = queue;
    }
  }

  private static final class PartitionQueue {
    final ArrayDeque<Holding> holdings = new ArrayDeque<>();
    int inFlightCount;
    long retryTimeNs = System.nanoTime();
  }

  private static final class CurrencyState {
    final List<Feed> feeds = new ArrayList<>();
    @Nullable FxRate storedRate;
    @Nullable CompletableFuture<UpdateResult<FxRate>> update;
    FxRate sentRate = FxRate.BASE;
  }

  final AtomicLong appliedCount = new AtomicLong();
  final AtomicLong rejectedCount = new AtomicLong();

  private final Grid grid;
  private final Registry registry;
  private final Subscription<Position> subscription;
  private final UpdateSession session;
  private final Completion completion;
  private final Value<MarkArguments> mark = MarkArguments.SCHEMA.newValue();
  private final Value<TermsArguments> terms = RiskModel.SET_TERMS.getArgumentSchema().newValue();
  private final Map<Long, Feed> feeds = new ConcurrentHashMap<>();
  private final Queue<Feed> tickedFeeds = new ConcurrentLinkedQueue<>();
  private final Map<String, FxRate> offeredRates = new ConcurrentHashMap<>();
  private final Map<String, CurrencyState> currencies = new ConcurrentHashMap<>();
  private final Queue<Feed> feedsWithoutTerms = new ArrayDeque<>();
  private final List<Holding> holdings = new ArrayList<>();
  private final List<PartitionQueue> queues;
  private final int maxInFlightPerPartition;
  private int rateUpdateCount;
  private long rateRetryTimeNs = System.nanoTime();
  private long nextLogTimeNs = System.nanoTime();

  PriceFanOut(Grid grid) {
    this.grid = grid;
    registry = new Registry(grid);
    queues =
        Stream.generate(PartitionQueue::new)
            .limit(grid.getClusterStatus().partitions().size())
            .toList();
    maxInFlightPerPartition = Math.max(1, MAX_IN_FLIGHT / queues.size());
    subscription = grid.subscribeToTable(Position.TABLE, BUFFER_SIZE);
    session = grid.openSession(MAX_IN_FLIGHT);
    completion = session.newCompletion();
  }

  /** Returns whether there is new work, which is not so if it has replaced a waiting tick. */
  boolean offerTick(long instrument, long price, long markTime) {
    Feed feed = getFeed(instrument);
    synchronized (feed) {
      // Books would reject it, and those that still wait would never get the newer tick.
      if (markTime < feed.markTime && System.nanoTime() - feed.tickTimeNs < MAX_TICK_AGE_NS) {
        rejectedCount.incrementAndGet();
        return false;
      }
      feed.price = price;
      feed.markTime = markTime;
      feed.tickTimeNs = System.nanoTime();
      feed.hasTick = true;
      boolean wasQueued = feed.isQueued;
      feed.isQueued = true;
      return !wasQueued && tickedFeeds.add(feed);
    }
  }

  void offerRate(FxRate rate) {
    offeredRates.put(rate.currency(), rate);
  }

  /** Returns the amount of work done. */
  int doWork() {
    int workCount = subscription.poll(this);
    long nowNs = System.nanoTime();
    for (Feed feed; workCount < MAX_IN_FLIGHT && (feed = tickedFeeds.poll()) != null; workCount++) {
      synchronized (feed) {
        feed.isQueued = false;
      }
      requestUpdates(feed, PRICE);
    }
    if (nowNs - rateRetryTimeNs >= 0
        && (rateUpdateCount > 0 || !offeredRates.isEmpty() || needsTerms())) {
      pollRates(nowNs);
    }
    for (; session.poll(completion); workCount++) {
      completeUpdate(holdings.get((int) completion.getCorrelationId()), nowNs);
    }
    for (int index = 0; index < queues.size(); index++) {
      PartitionQueue queue = queues.get(index);
      while (!queue.holdings.isEmpty()
          && queue.inFlightCount < maxInFlightPerPartition
          && nowNs - queue.retryTimeNs >= 0
          && submitUpdate(queue.holdings.getFirst())) {
        queue.holdings.removeFirst();
        queue.inFlightCount++;
        workCount++;
      }
    }
    return workCount;
  }

  boolean isIdle() {
    for (int index = 0; index < queues.size(); index++) {
      if (queues.get(index).inFlightCount > 0 || !queues.get(index).holdings.isEmpty()) {
        return false;
      }
    }
    return tickedFeeds.isEmpty()
        && offeredRates.isEmpty()
        && rateUpdateCount == 0
        && !needsTerms()
        && subscription.hasAllSnapshots();
  }

  @Override
  public void onSnapshotRow(long book, Row<Position> row) {
    onChange(book, row);
  }

  @Override
  public void onChange(long book, Row<Position> row) {
    Feed feed = getFeed(row.getLongKey());
    int holderCount = feed.holdings.size();
    int index = -Arrays.binarySearch(feed.sortedBooks, 0, holderCount, book) - 1;
    if (index < 0 || !row.exists()) {
      return;
    }
    if (holderCount == feed.sortedBooks.length) {
      feed.sortedBooks = Arrays.copyOf(feed.sortedBooks, 2 * holderCount);
    }
    System.arraycopy(feed.sortedBooks, index, feed.sortedBooks, index + 1, holderCount - index);
    feed.sortedBooks[index] = book;
    Holding holding =
        new Holding(holdings.size(), book, feed, queues.get(grid.getPartitionId(book)));
    holdings.add(holding);
    feed.holdings.add(holding);
    if (holderCount == 0 && Firm.hasTerms(feed.instrument)) {
      feedsWithoutTerms.add(feed);
    }
    synchronized (feed) {
      if (feed.hasTick && System.nanoTime() - feed.tickTimeNs < MAX_TICK_AGE_NS) {
        requestUpdate(holding, PRICE);
      }
    }
    // The book may have read the rate just before this publisher replaced it.
    if (findRate(feed) != null) {
      requestUpdate(holding, RATE);
    }
  }

  /** Positions are never deleted, and the next snapshot shows the new ones. */
  @Override
  public void onOverflow(int partitionId) {}

  @Override
  public void close() {
    try (subscription) {
      session.close();
    }
  }

  private Feed getFeed(long instrument) {
    Feed feed = feeds.get(instrument);
    return feed != null ? feed : feeds.computeIfAbsent(instrument, Feed::new);
  }

  private CurrencyState getCurrency(String code) {
    return currencies.computeIfAbsent(code, _ -> new CurrencyState());
  }

  private @Nullable FxRate findRate(Feed feed) {
    return feed.terms == null ? null : getCurrency(feed.terms.currency()).storedRate;
  }

  /** Only a publisher of rates reads the instruments' currencies. */
  private boolean needsTerms() {
    return !currencies.isEmpty() && !feedsWithoutTerms.isEmpty();
  }

  /** Stores the newest rate of each currency, one at a time, and then requests its fan-out. */
  private void pollRates(long nowNs) {
    for (String code : offeredRates.keySet()) {
      CurrencyState currency = getCurrency(code);
      FxRate rate = currency.update == null ? offeredRates.remove(code) : null;
      if (rate != null) {
        currency.sentRate = rate;
        currency.update = grid.updateAsync(RegistryProcessors.SET_FX_RATE, Firm.KEY, rate);
        rateUpdateCount++;
      }
    }
    for (CurrencyState currency : currencies.values()) {
      if (currency.update != null && currency.update.isDone()) {
        completeRate(currency, currency.update.join(), nowNs);
      }
    }
    try {
      for (Feed feed; (feed = feedsWithoutTerms.peek()) != null; feedsWithoutTerms.remove()) {
        readTerms(feed, nowNs);
      }
    } catch (GridException _) {
      rateRetryTimeNs = System.nanoTime() + TERMS_RETRY_INTERVAL_NS;
    }
  }

  private void readTerms(Feed feed, long nowNs) {
    try {
      Instrument instrument = registry.getInstrument(feed.instrument);
      feed.terms = instrument;
      getCurrency(instrument.currency()).feeds.add(feed);
      if (findRate(feed) != null) {
        requestUpdates(feed, RATE);
      }
    } catch (IllegalArgumentException exception) {
      recordRejection(exception.getMessage(), nowNs);
    }
  }

  private void completeRate(CurrencyState currency, UpdateResult<FxRate> result, long nowNs) {
    currency.update = null;
    rateUpdateCount--;
    if (result.outcome() == Outcome.APPLIED) {
      currency.storedRate = result.getValueOrThrow();
      currency.feeds.forEach(feed -> requestUpdates(feed, RATE));
    } else if (result.outcome() == Outcome.REJECTED) {
      recordRejection(result.error(), nowNs);
    } else {
      offeredRates.putIfAbsent(currency.sentRate.currency(), currency.sentRate);
      rateRetryTimeNs = nowNs + RETRY_INTERVAL_NS;
    }
  }

  private static void requestUpdates(Feed feed, int value) {
    for (int index = 0; index < feed.holdings.size(); index++) {
      requestUpdate(feed.holdings.get(index), value);
    }
  }

  private static void requestUpdate(Holding holding, int value) {
    if (holding.missingValues == 0 && holding.sentValue == 0) {
      holding.queue.holdings.add(holding);
    }
    holding.missingValues |= value;
  }

  /** Returns false for back pressure. */
  private boolean submitUpdate(Holding holding) {
    Feed feed = holding.feed;
    boolean sendsRate =
        holding.missingValues == RATE
            || (holding.missingValues == (PRICE | RATE) && !holding.hasSentRateLast);
    FxRate rate = sendsRate ? findRate(feed) : null;
    boolean isSubmitted;
    if (rate != null && feed.terms != null) {
      terms.set(TermsArguments.of(Map.of(feed.instrument, PositionTerms.of(feed.terms, rate))));
      isSubmitted = session.trySubmit(RiskModel.SET_TERMS, holding.book, terms, holding.index);
    } else {
      mark.setLong(MarkArguments.INSTRUMENT, feed.instrument);
      mark.setBoolean(MarkArguments.USES_INSTRUMENT_SCALE, true);
      synchronized (feed) {
        mark.setLong(MarkArguments.PRICE, feed.price);
        mark.setLong(MarkArguments.MARK_TIME, feed.markTime);
      }
      isSubmitted = session.trySubmit(RiskModel.MARK, holding.book, mark, holding.index);
    }
    if (isSubmitted) {
      holding.hasSentRateLast = sendsRate;
      holding.sentValue = sendsRate ? RATE : PRICE;
      holding.missingValues &= ~holding.sentValue;
    }
    return isSubmitted;
  }

  private void completeUpdate(Holding holding, long nowNs) {
    holding.queue.inFlightCount--;
    if (completion.getOutcome() == Outcome.APPLIED) {
      appliedCount.incrementAndGet();
    } else if (completion.getOutcome() == Outcome.REJECTED) {
      recordRejection(completion.getError(), nowNs);
    }
    // Only a processor's own answer is final. Full row memory, for example, can end.
    if (!completion.hasResult() && !isInvalid(completion.getError())) {
      holding.missingValues |= holding.sentValue;
      holding.queue.retryTimeNs = nowNs + RETRY_INTERVAL_NS;
    }
    holding.sentValue = 0;
    if (holding.missingValues != 0) {
      holding.queue.holdings.add(holding);
    }
  }

  private static boolean isInvalid(@Nullable String error) {
    return error != null && error.contains(ArithmeticException.class.getName());
  }

  private void recordRejection(@Nullable String error, long nowNs) {
    rejectedCount.incrementAndGet();
    if (error != null && nowNs - nextLogTimeNs >= 0) {
      nextLogTimeNs = nowNs + LOG_INTERVAL_NS;
      LOGGER.log(Level.WARNING, "a price or an FX rate was rejected: " + error);
    }
  }
}
