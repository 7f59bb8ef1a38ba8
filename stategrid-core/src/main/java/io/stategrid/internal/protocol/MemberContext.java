package io.stategrid.internal.protocol;

import io.stategrid.GridConfig;
import io.stategrid.MemberProblem;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.config.TimingLimits;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.Waker;
import io.stategrid.internal.transport.Transport;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** What the data plane components of one member share. Only the agent thread uses it. */
public final class MemberContext {
  private static final Logger LOGGER = MemberLogger.of(MemberContext.class);
  private static final long WARNING_INTERVAL_NS = 1_000_000_000;

  private final long memberId;
  private final GridConfig config;
  private final TableFilter tableFilter;
  private final DeclarationGate declarationGate;
  private final Clock clock;
  private final Waker waker;
  private final Transport transport;
  private final MessageWriter writer;
  private final LatencyHistogram updateLatencies = new LatencyHistogram("update_latency_us.");
  private final LatencyHistogram slowReadLatencies = new LatencyHistogram("slow_read_latency_us.");
  private final long[] counters = new long[Counter.values().length];
  private final List<ProblemSource> problemSources = new ArrayList<>();
  private final long startTimeNs;
  private long nowNs;
  private long runTimeNs;
  private long plannedIdleNs;
  private long idleTimeNs;
  private long tickIntervalNs;
  private int ticksPerRound = 1;
  private long retryTimeoutNs;
  private long nextWarningNs;
  private long updateEventCount;
  private long requestedCycleNs = Long.MAX_VALUE;

  /** Creates a context whose duty cycles a test or a benchmark runs. */
  public MemberContext(long memberId, GridConfig config, Clock clock, Transport transport) {
    this(memberId, config, clock, Waker.NONE, transport);
  }

  public MemberContext(
      long memberId, GridConfig config, Clock clock, Waker waker, Transport transport) {
    this.waker = waker;
    this.memberId = memberId;
    this.config = config;
    this.tableFilter = TableFilter.of(config);
    this.declarationGate = new DeclarationGate(config);
    this.clock = clock;
    this.transport = transport;
    this.writer = new MessageWriter(transport);
    this.startTimeNs = clock.getTimeNs();
    this.nowNs = startTimeNs;
  }

  /** Reads the clock for the next step of a duty cycle, and returns the time. */
  public long advanceTime(long tickIntervalNs) {
    long timeNs = clock.getTimeNs();
    long idleNs = Math.clamp(timeNs - nowNs, 0, plannedIdleNs);
    plannedIdleNs = 0;
    idleTimeNs += idleNs;
    runTimeNs +=
        idleNs + Math.min(timeNs - nowNs - idleNs, TimingLimits.getMaxCycleGapNs(tickIntervalNs));
    nowNs = timeNs;
    this.tickIntervalNs = tickIntervalNs;
    retryTimeoutNs = 3_000_000 + 8 * tickIntervalNs + 4 * transport.getRoundTripNs();
    return timeNs;
  }

  /**
   * Returns the time of the last {@link #advanceTime}. The process may have been paused since, so
   * this is only a lower bound; a lease check needs {@link #readClockNs}.
   */
  public long getNowNs() {
    return nowNs;
  }

  public long readClockNs() {
    return clock.getTimeNs();
  }

  /**
   * Returns the time for which this process has been running, without its pauses. Failure detectors
   * and retry timers use it, so that a paused process does not suspect its peers.
   */
  public long getRunTimeNs() {
    return runTimeNs;
  }

  /** Returns the agent's waker. A thread that queues work for the agent must call it. */
  public Waker getWaker() {
    return waker;
  }

  /**
   * Asks for a duty cycle at {@code timeNs} or earlier. The request ends with the next duty cycle.
   * An agent under load postpones it until its next tick.
   */
  public void requestCycleAt(long timeNs) {
    requestedCycleNs = Math.min(requestedCycleNs, timeNs);
  }

  /** Returns and clears the earliest time of {@link #requestCycleAt}, or {@link Long#MAX_VALUE}. */
  public long takeRequestedCycleNs() {
    long timeNs = requestedCycleNs;
    requestedCycleNs = Long.MAX_VALUE;
    return timeNs;
  }

  /** Records a step of an update that no routed message shows, so that the agent expects more. */
  public void recordUpdateEvent() {
    updateEventCount++;
  }

  public long getUpdateEventCount() {
    return updateEventCount;
  }

  /** Declares that the next duty cycle may start {@code idleNs} after its tick without a pause. */
  public void setPlannedIdleNs(long idleNs) {
    plannedIdleNs = idleNs;
  }

  /** Returns the total time by which the agent has slept past its ticks, because it had no work. */
  public long getIdleTimeNs() {
    return idleTimeNs;
  }

  public long getStartTimeNs() {
    return startTimeNs;
  }

  public long getTickIntervalNs() {
    return tickIntervalNs;
  }

  public void setTicksPerRound(int ticksPerRound) {
    this.ticksPerRound = ticksPerRound;
  }

  /** Returns the interval between the heartbeats of a primary, which is one tick or more. */
  public long getRoundIntervalNs() {
    return ticksPerRound * tickIntervalNs;
  }

  /** Returns how long to wait for a reply before the first retry. */
  public long getRetryTimeoutNs() {
    return retryTimeoutNs;
  }

  /** Returns how long a message may follow one that has overtaken it, before it counts as lost. */
  public long getReorderTimeoutNs() {
    return retryTimeoutNs / 4;
  }

  public long getMemberId() {
    return memberId;
  }

  public GridConfig getConfig() {
    return config;
  }

  public TableFilter getTableFilter() {
    return tableFilter;
  }

  /** Returns the check of tables and processors against the catalog, which any thread may use. */
  public DeclarationGate getDeclarationGate() {
    return declarationGate;
  }

  public Transport getTransport() {
    return transport;
  }

  /** Returns the shared encoder. A message must be sent before another component runs. */
  public MessageWriter getWriter() {
    return writer;
  }

  /**
   * Returns the bounds of a member's clock, after telling them that it has reached {@code
   * sendTimeNs}; null if the member is not known yet.
   */
  public @Nullable ClockBounds observeClock(long sourceMemberId, long sendTimeNs) {
    ClockBounds bounds = transport.getClockBounds(sourceMemberId);
    if (bounds != null) {
      bounds.observeRemoteTime(sendTimeNs, clock.getTimeNs());
    }
    return bounds;
  }

  /** Counts a dropped message, and logs at most one a second. */
  public void reportMalformedMessage(long sourceMemberId, MalformedMessageException exception) {
    increment(Counter.MALFORMED_MESSAGES);
    if (nowNs > nextWarningNs) {
      nextWarningNs = nowNs + WARNING_INTERVAL_NS;
      LOGGER.log(
          Level.WARNING,
          "dropped a malformed message from member %x: %s"
              .formatted(sourceMemberId, exception.getMessage()));
    }
  }

  /** Includes the problems of {@code source} in this member's statistics, until it closes. */
  public void addProblemSource(ProblemSource source) {
    problemSources.add(source);
  }

  /** Returns the current problems of every source. */
  public List<MemberProblem> collectProblems() {
    List<MemberProblem> problems = new ArrayList<>();
    problemSources.forEach(source -> source.collectProblems(problems::add));
    return problems;
  }

  public void increment(Counter counter) {
    counters[counter.ordinal()]++;
  }

  public void add(Counter counter, long count) {
    counters[counter.ordinal()] += count;
  }

  public long getCount(Counter counter) {
    return counters[counter.ordinal()];
  }

  /** Returns the histogram of the time from the agent's taking an update to its completion. */
  public LatencyHistogram getUpdateLatencies() {
    return updateLatencies;
  }

  /** Returns the histogram of the reads that the agent has completed for a stale copy. */
  public LatencyHistogram getSlowReadLatencies() {
    return slowReadLatencies;
  }

  public void collectCounters(ObjLongConsumer<String> consumer) {
    updateLatencies.collectCounters(consumer);
    slowReadLatencies.collectCounters(consumer);
    for (Counter counter : Counter.values()) {
      consumer.accept(counter.getKey(), counters[counter.ordinal()]);
    }
  }
}
