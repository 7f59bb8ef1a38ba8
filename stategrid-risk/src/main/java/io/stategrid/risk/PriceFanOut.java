package io.stategrid.risk;

import io.stategrid.ChangeListener;
import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a {@link PricePublisher}. Only its thread may call a method other than an offer. */
final class PriceFanOut implements ChangeListener<Position>, RatePublisher.Listener, AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(PricePublisher.class.getName());
  private static final int BUFFER_SIZE = 16 << 20;
  private static final int MAX_IN_FLIGHT = 8192;
  private static final long RETRY_INTERVAL_NS = 50_000_000;
  private static final long TERMS_RETRY_INTERVAL_NS = 1_000_000_000;
  private static final long LOG_INTERVAL_NS = 10_000_000_000L;

  /** A new holder gets no older tick, because that may precede its import. */
  private static final long MAX_TICK_AGE_NS = 60_000_000_000L;

  private static final int PRICE = 1;
  private static final int RATE = 2;

  private record Holder(long book, Feed feed) {}

  /**
   * An instrument with its holders and its newest tick. Its monitor guards what other threads read.
   */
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

    // The times of the tick in flight.
    long tickTimeNs;
    long publicationTimeMs;
    long sendTimeNs;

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
    final PartitionClock clock = new PartitionClock();
    int inFlightCount;
    long retryTimeNs = System.nanoTime();
  }

  private static final class CurrencyState {
    final List<Feed> feeds = new ArrayList<>();
    @Nullable FxRate storedRate;
  }

  final AtomicLong appliedCount = new AtomicLong();
  final AtomicLong rejectedCount = new AtomicLong();

  private final Grid grid;
  private final Registry registry;
  private final Subscription<Position> subscription;
  private final UpdateSession session;
  private final Completion completion;
  private final Value<Publications.Tick> tick =
      Publications.PUBLISH_TICK.getArgumentSchema().newValue();
  private final Value<Publications.TickResult> tickResult =
      Publications.PUBLISH_TICK.getResultSchema().newValue();
  private final Value<TermsArguments> terms = RiskModel.SET_TERMS.getArgumentSchema().newValue();
  private final Map<Long, Feed> feeds = new ConcurrentHashMap<>();
  private final Queue<Feed> tickedFeeds = new ConcurrentLinkedQueue<>();
  private final Queue<Holder> scannedHolders = new ConcurrentLinkedQueue<>();
  private final RatePublisher rates;
  private final Map<String, CurrencyState> currencies = new ConcurrentHashMap<>();
  private final Queue<Feed> feedsWithoutTerms = new ArrayDeque<>();
  private final List<Holding> holdings = new ArrayList<>();
  private final List<PartitionQueue> queues;
  private final int maxInFlightPerPartition;
  private long termsRetryTimeNs = System.nanoTime();
  private long nextLogTimeNs = System.nanoTime();

  PriceFanOut(Grid grid) {
    this.grid = grid;
    registry = new Registry(grid);
    rates = new RatePublisher(grid);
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
    rates.offerRate(rate);
  }

  /** Takes a position from a scan, which the subscription may not have delivered yet. */
  void offerHolder(long book, Row<Position> row) {
    Feed feed = getFeed(row.getLongKey());
    synchronized (feed) {
      if (Arrays.binarySearch(feed.sortedBooks, 0, feed.holdings.size(), book) < 0) {
        scannedHolders.add(new Holder(book, feed));
      }
    }
  }

  /** Returns the amount of work done. */
  int doWork() {
    int workCount = subscription.poll(this);
    for (Holder holder; (holder = scannedHolders.poll()) != null; workCount++) {
      addHolder(holder.book(), holder.feed());
    }
    long nowNs = System.nanoTime();
    for (Feed feed; workCount < MAX_IN_FLIGHT && (feed = tickedFeeds.poll()) != null; workCount++) {
      synchronized (feed) {
        feed.isQueued = false;
      }
      requestUpdates(feed, PRICE);
    }
    if (!rates.isIdle()) {
      rates.pollRates(this);
    }
    if (needsTerms() && nowNs - termsRetryTimeNs >= 0) {
      pollTerms(nowNs);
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
        && scannedHolders.isEmpty()
        && rates.isIdle()
        && !needsTerms()
        && subscription.hasAllSnapshots();
  }

  @Override
  public void onSnapshotRow(long book, Row<Position> row) {
    onChange(book, row);
  }

  @Override
  public void onChange(long book, Row<Position> row) {
    if (row.exists()) {
      addHolder(book, getFeed(row.getLongKey()));
    }
  }

  @Override
  public void onStoredRate(FxRate rate) {
    CurrencyState currency = getCurrency(rate.currency());
    currency.storedRate = rate;
    currency.feeds.forEach(feed -> requestUpdates(feed, RATE));
  }

  @Override
  public void onRejection(@Nullable String error) {
    recordRejection(error, System.nanoTime());
  }

  private void addHolder(long book, Feed feed) {
    int holderCount = feed.holdings.size();
    int index = -Arrays.binarySearch(feed.sortedBooks, 0, holderCount, book) - 1;
    if (index < 0) {
      return;
    }
    Holding holding =
        new Holding(holdings.size(), book, feed, queues.get(grid.getPartitionId(book)));
    holdings.add(holding);
    if (holderCount == 0 && Firm.hasTerms(feed.instrument)) {
      feedsWithoutTerms.add(feed);
    }
    synchronized (feed) {
      if (holderCount == feed.sortedBooks.length) {
        feed.sortedBooks = Arrays.copyOf(feed.sortedBooks, 2 * holderCount);
      }
      System.arraycopy(feed.sortedBooks, index, feed.sortedBooks, index + 1, holderCount - index);
      feed.sortedBooks[index] = book;
      feed.holdings.add(holding);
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

  private void pollTerms(long nowNs) {
    try {
      for (Feed feed; (feed = feedsWithoutTerms.peek()) != null; feedsWithoutTerms.remove()) {
        readTerms(feed, nowNs);
      }
    } catch (GridException _) {
      termsRetryTimeNs = System.nanoTime() + TERMS_RETRY_INTERVAL_NS;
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
      isSubmitted = submitTick(holding);
    }
    if (isSubmitted) {
      holding.hasSentRateLast = sendsRate;
      holding.sentValue = sendsRate ? RATE : PRICE;
      holding.missingValues &= ~holding.sentValue;
    }
    return isSubmitted;
  }

  private boolean submitTick(Holding holding) {
    Feed feed = holding.feed;
    synchronized (feed) {
      tick.setLong(Publications.PRICE, feed.price);
      tick.setLong(Publications.MARK_TIME, feed.markTime);
      holding.tickTimeNs = feed.tickTimeNs;
    }
    holding.publicationTimeMs = holding.queue.clock.toPartitionTimeMs(holding.tickTimeNs);
    holding.sendTimeNs = System.nanoTime();
    tick.setLong(Publications.INSTRUMENT, feed.instrument);
    tick.setLong(Publications.PUBLICATION_TIME_MS, holding.publicationTimeMs);
    return session.trySubmit(Publications.PUBLISH_TICK, holding.book, tick, holding.index);
  }

  /** Updates the partition's clock, and returns whether the tick was sent with too early a time. */
  private boolean readClock(Holding holding) {
    completion.copyResultTo(tickResult);
    PartitionClock clock = holding.queue.clock;
    clock.addReading(
        tickResult.getLong(Publications.PARTITION_TIME_MS), holding.sendTimeNs, System.nanoTime());
    return clock.isUnderstated(holding.tickTimeNs, holding.publicationTimeMs);
  }

  private void completeUpdate(Holding holding, long nowNs) {
    holding.queue.inFlightCount--;
    if (holding.sentValue == PRICE && completion.hasResult() && readClock(holding)) {
      holding.missingValues |= PRICE;
    } else if (completion.getOutcome() == Outcome.APPLIED) {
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
