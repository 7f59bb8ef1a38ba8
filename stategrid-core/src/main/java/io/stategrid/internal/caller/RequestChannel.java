package io.stategrid.internal.caller;

import io.stategrid.Outcome;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PrimaryDirectory;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MaxQueueWait;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * This process's updates to one partition, in sequence order. It sends them, repeats them until
 * they have a result or time out, and delivers each once its release time has certainly passed.
 *
 * <p>Only what is missing is repeated (I23). A timeout repeats the newest request. A primary that
 * is merely slow ignores it; one that has missed requests names them; and a result out of order
 * shows that others were lost, unless they follow within the reorder timeout.
 *
 * <p>An update that has waited too long to get its result in time is never sent. A backlog would
 * otherwise send each one just before its deadline, and none would succeed. It still completes only
 * at its deadline, so a caller that repeats it does not add load sooner than it expects.
 */
final class RequestChannel {
  private static final int REQUEST_HEADER_LENGTH = 14;
  private static final int MAX_SENT_COUNT = 4096;

  /** A primary serves no other caller until it has run a whole message. */
  private static final int MAX_REQUESTS_PER_MESSAGE = 128;

  /** A first transmission needs this many latencies before its deadline, or half the timeout. */
  private static final int MIN_REMAINING_LATENCIES = 4;

  private static final int MAX_BACKOFF_EXPONENT = 4;
  private static final int MAX_PREFETCHED_DELIVERIES = 32;

  private final MemberContext context;
  private final int partitionId;
  private final PrimaryDirectory primaries;
  private final LocalReader localReader;
  private final long updateTimeoutNs;
  private final TimeoutStreak timeoutStreak;
  private final BacklogLimiter backlogLimiter;
  private final RoundTripProbe roundTrip = new RoundTripProbe();

  /** Measures only the requests that are sent while no other one awaits its result. */
  private final RoundTripProbe idleRoundTrip = new RoundTripProbe();

  private final OverloadState overload = new OverloadState();
  private final ResultReceipt receipt = new ResultReceipt();
  private final LongCall longCall = new LongCall();
  private @Nullable PendingUpdate[] updates = new PendingUpdate[16];

  // deliverSequence <= awaitedSequence <= sendSequence <= unsentSequence <= nextSequence
  private long deliverSequence = 1;
  private long awaitedSequence = 1;
  private long sendSequence = 1;
  private long unsentSequence = 1;
  private long nextSequence = 1;

  /** The updates from here on have no deadline yet. */
  private long untimedSequence = 1;

  /**
   * The local time before which the oldest update is not worth loading, because it is unreleased.
   */
  private long releaseDueNs;

  /** How many updates the last delivery loaded, which predicts the next one. */
  private int loadedDeliveryCount = 1;

  /** No update from here on was skipped because it was late. */
  private long lateEndSequence;

  /** No update from here on has a low priority. */
  private long lowPriorityEndSequence;

  private int sendEpoch;
  private long sendMemberId;
  private long retryTimeoutNs;
  private int timeoutCount;
  private long progressRunTimeNs;

  /** The highest sequence whose result has overtaken another one. */
  private long highestEarlySequence;

  /** If a result before this one is still missing at {@link #gapRunTimeNs}, it was lost. */
  private long gapEndSequence;

  private long gapRunTimeNs = Long.MAX_VALUE;
  private long minGapRunTimeNs;

  RequestChannel(
      MemberContext context, int partitionId, PrimaryDirectory primaries, LocalReader localReader) {
    this.context = context;
    this.partitionId = partitionId;
    this.primaries = primaries;
    this.localReader = localReader;
    updateTimeoutNs = context.getConfig().getUpdateTimeout().toNanos();
    timeoutStreak = new TimeoutStreak(updateTimeoutNs);
    backlogLimiter = new BacklogLimiter(updateTimeoutNs);
  }

  AtomicInteger getSessionLimit() {
    return backlogLimiter.getSessionLimit();
  }

  boolean isEmpty() {
    return deliverSequence == nextSequence;
  }

  /** Returns the number of updates that have been added and not delivered. */
  int getPendingCount() {
    return (int) (nextSequence - deliverSequence);
  }

  boolean isAwaitingResults() {
    return awaitedSequence < unsentSequence;
  }

  boolean hasUnresolvedUpdates() {
    return awaitedSequence < nextSequence;
  }

  boolean isTimingOut() {
    return timeoutStreak.isLasting(context.getNowNs(), hasUnresolvedUpdates());
  }

  private boolean hasUnsentUpdates() {
    return unsentSequence < nextSequence;
  }

  long getReachablePrimaryId() {
    return primaries.getReachablePrimaryId(partitionId);
  }

  /**
   * Detects a lasting backlog, refuses its low priorities, and limits the rest. A partition without
   * a reachable primary, whose {@code window} is null, keeps its low priorities.
   */
  void checkOverload(@Nullable SendWindow window) {
    if (window == null) {
      roundTrip.discardSample();
      idleRoundTrip.discardSample();
    }
    if (window != null || hasUnsentUpdates()) {
      overload.setWindow(window);
    }
    if ((hasUnsentUpdates() || overload.hasBacklog()) && recordWait() && window != null) {
      refuseUnsentLowPriorityUpdates();
      recordWait(); // An empty channel is not visited again.
    }
    backlogLimiter.recordBacklog(
        (int) (nextSequence - unsentSequence), lowPriorityEndSequence > unsentSequence);
  }

  /** Stops refusing updates for the congestion of the previous primary. */
  void onNewPrimary() {
    overload.setWindow(null);
  }

  /** Returns whether a new low-priority update must be refused. Any thread may call this. */
  boolean isOverloaded() {
    return overload.isRefusing();
  }

  /** Ends a low-priority update that has no sequence, or whose sequence was never sent. */
  void refuseUpdate(PendingUpdate update) {
    context.increment(Counter.LOW_PRIORITY_REFUSALS);
    update.setFailure(Outcome.NOT_APPLIED, UpdateAgent.OVERLOAD_ERROR);
    update.deliver();
  }

  /**
   * Refuses the low-priority updates that were accepted before the overload was known. The other
   * unsent ones take their sequences, in order. All of them must have a deadline.
   */
  private void refuseUnsentLowPriorityUpdates() {
    if (lowPriorityEndSequence <= unsentSequence) {
      return;
    }
    lowPriorityEndSequence = 0;
    long endSequence = nextSequence;
    nextSequence = unsentSequence;
    for (long sequence = unsentSequence; sequence < endSequence; sequence++) {
      PendingUpdate update = getUpdate(sequence);
      updates[(int) sequence & (updates.length - 1)] = null;
      if (update.isLowPriority()) {
        refuseUpdate(update);
      } else {
        updates[(int) nextSequence++ & (updates.length - 1)] = update;
      }
    }
    untimedSequence = nextSequence;
  }

  void add(PendingUpdate update) {
    if (update.isLowPriority()) {
      lowPriorityEndSequence = nextSequence + 1;
    }
    if (nextSequence - deliverSequence == updates.length) {
      @Nullable PendingUpdate[] grown = new PendingUpdate[2 * updates.length];
      for (long sequence = deliverSequence; sequence < nextSequence; sequence++) {
        grown[(int) sequence & (grown.length - 1)] = getUpdate(sequence);
      }
      updates = grown;
    }
    update.isResolved = false;
    update.isCancelled = false;
    update.isSendDue = true;
    updates[(int) nextSequence++ & (updates.length - 1)] = update;
  }

  /**
   * Sets the deadlines of the updates that were added since the last call. {@code nowNs} must be
   * read after that: the time of the duty cycle may precede a pause, and so their submission.
   */
  void startTimeouts(long nowNs) {
    for (long sequence = Math.max(untimedSequence, awaitedSequence);
        sequence < nextSequence;
        sequence++) {
      getUpdate(sequence).deadlineNs = nowNs + updateTimeoutNs;
    }
    untimedSequence = nextSequence;
  }

  /**
   * Sends new requests as far as {@code window} allows, and repeats old ones when that is due.
   * Returns what is left of {@code budgetBytes}, which its last message may exceed.
   */
  int sendRequests(int callerId, SendWindow window, int budgetBytes) {
    long runTimeNs = context.getRunTimeNs();
    retryTimeoutNs = context.getRetryTimeoutNs() + 2 * window.getLatencyNs();
    int epoch = primaries.getEpoch(partitionId);
    if (sendEpoch != epoch || !isAwaitingResults()) {
      // A primary that only changes its backups keeps the requests and sends their results.
      if (epoch != sendEpoch + 1 || window.primaryMemberId != sendMemberId || timeoutCount > 0) {
        repeatRequests(awaitedSequence, unsentSequence);
      }
      sendEpoch = epoch;
      sendMemberId = window.primaryMemberId;
      recordProgress();
    } else if (runTimeNs - progressRunTimeNs > retryTimeoutNs << timeoutCount) {
      context.increment(Counter.REQUEST_TIMEOUTS);
      timeoutCount = Math.min(timeoutCount + 1, MAX_BACKOFF_EXPONENT);
      progressRunTimeNs = runTimeNs;
      // A resolved request no longer has its arguments, so the newest unresolved one is repeated.
      long sequence = sendSequence;
      while (sequence > awaitedSequence && getUpdate(--sequence).isResolved) {}
      repeatRequests(sequence, sequence + 1);
    }
    if (runTimeNs >= gapRunTimeNs) {
      repeatRequestsOfLostResults(runTimeNs);
    }
    long limit = Math.min(failLateUpdates(), awaitedSequence + MAX_SENT_COUNT);
    limit =
        Math.min(
            limit, awaitedSequence + backlogLimiter.getMaxSentCount(idleRoundTrip.getLatencyNs()));
    limit = Math.min(limit, longCall.getSendLimit(awaitedSequence, sendEpoch, runTimeNs));
    int remainingBytes = budgetBytes;
    long firstUnsentSequence = unsentSequence;
    while (sendSequence < limit && remainingBytes > 0 && sendMessage(callerId, window, limit)) {
      if (sendSequence > unsentSequence) {
        unsentSequence = sendSequence;
        receipt.clear();
      }
      remainingBytes -= context.getWriter().getPosition();
    }
    if (unsentSequence > firstUnsentSequence) {
      roundTrip.recordSend(unsentSequence - 1, context.getNowNs());
      if (firstUnsentSequence == awaitedSequence) {
        idleRoundTrip.recordSend(firstUnsentSequence, context.getNowNs());
      }
    }
    return remainingBytes;
  }

  /**
   * Ends the unsent updates that cannot get a result before their deadline. Only the oldest
   * sequences can be skipped, so that waits until no sent request precedes them. Returns the
   * sequence before which requests may be sent.
   */
  private long failLateUpdates() {
    long minDeadlineNs =
        context.getNowNs()
            + Math.min(updateTimeoutNs / 2, MIN_REMAINING_LATENCIES * roundTrip.getLatencyNs());
    while (hasUnsentUpdates() && getUpdate(unsentSequence).deadlineNs < minDeadlineNs) {
      if (isAwaitingResults()) {
        return unsentSequence;
      }
      timeoutStreak.recordTimeout(context.getNowNs());
      failOldest("the update waited for too long to get a result within update_timeout");
      lateEndSequence = awaitedSequence;
    }
    return nextSequence;
  }

  /**
   * Lets the replicas free a burst of results that no later request follows. Returns the local time
   * at which this must be called again.
   */
  long sendReceipt(int callerId, long nowNs) {
    if (hasUnresolvedUpdates()) {
      return Long.MAX_VALUE;
    }
    if (nowNs >= receipt.getDueTimeNs()) {
      receipt.recordSend(nowNs);
      long primaryMemberId = getReachablePrimaryId();
      if (primaryMemberId != 0 && callerId != 0) {
        beginRequests(callerId, nextSequence, updateTimeoutNs).send(primaryMemberId);
      }
    }
    return receipt.getDueTimeNs();
  }

  /**
   * Repeats the sent requests from {@code firstSequence} to before {@code endSequence} that have no
   * result.
   */
  void repeatRequests(long firstSequence, long endSequence) {
    for (long sequence = Math.max(firstSequence, awaitedSequence);
        sequence < Math.min(endSequence, unsentSequence);
        sequence++) {
      PendingUpdate update = getUpdate(sequence);
      if (!update.isResolved) {
        update.isSendDue = true;
        sendSequence = Math.min(sendSequence, sequence);
        SendWindow.releaseIfUndercharged(update);
      }
    }
  }

  /**
   * Holds back a request whose call is still running on the primary of {@code epoch}, and cancels
   * it if that lasts. A cancellation takes the request's sequence, so it gets the recorded result
   * if there is one, and otherwise is committed as a failure.
   */
  void onCallRunning(long sequence, int epoch, long durationNs) {
    if (sequence < awaitedSequence || sequence >= unsentSequence) {
      return;
    }
    PendingUpdate update = getUpdate(sequence);
    if (!update.isResolved
        && !update.isCancelled
        && longCall.recordReport(sequence, epoch, durationNs, context.getRunTimeNs())) {
      update.isCancelled = true;
      context.increment(Counter.CANCELLED_PROCESSOR_CALLS);
    }
  }

  /** Returns the update that awaits the result of {@code sequence}, ready to take it, or null. */
  @Nullable PendingUpdate resolve(
      long sequence, int epoch, ClockBounds bounds, long releaseTimeNs, int resultLength) {
    if (sequence < awaitedSequence || sequence >= unsentSequence) {
      return null;
    }
    if (sequence > awaitedSequence) {
      recordEarlyResult(sequence);
    }
    PendingUpdate update = getUpdate(sequence);
    if (update.isResolved) {
      return null;
    }
    if (update.window != null && timeoutCount == 0) {
      update.window.recordLatency(context.getRunTimeNs() - update.sendRunTimeNs);
    }
    receipt.addResult(resultLength);
    update.epoch = epoch;
    update.bounds = bounds;
    update.releaseTimeNs = releaseTimeNs;
    timeoutStreak.recordResult();
    backlogLimiter.recordResult(context.getNowNs());
    markResolved(update);
    return update;
  }

  /**
   * Ends the updates whose deadline has passed, and delivers those that are due. Returns the local
   * time until which the channel has nothing to do, unless a submission or a message arrives.
   */
  long deliverCompletions(long nowNs) {
    while (hasUnresolvedUpdates() && getUpdate(awaitedSequence).deadlineNs < nowNs) {
      timeoutStreak.recordTimeout(nowNs);
      failOldest("no result arrived within update_timeout");
    }
    if (deliverSequence < awaitedSequence && nowNs >= releaseDueNs) {
      deliverReleasedUpdates(nowNs);
    }
    long dueNs = deliverSequence < awaitedSequence ? releaseDueNs : Long.MAX_VALUE;
    return hasUnresolvedUpdates() ? Math.min(dueNs, nowNs + getIdleNs()) : dueNs;
  }

  void prefetchUpdate(long sequence, UpdatePrefetcher prefetcher) {
    if (sequence >= awaitedSequence && sequence < unsentSequence) {
      prefetcher.add(getUpdate(sequence));
    }
  }

  /** Adds the updates that are probably released at {@code nowNs}. */
  void prefetchDeliveries(UpdatePrefetcher prefetcher, long nowNs) {
    int count = nowNs < releaseDueNs ? 0 : loadedDeliveryCount;
    long limit = Math.min(awaitedSequence, deliverSequence + count);
    for (long sequence = deliverSequence; sequence < limit; sequence++) {
      prefetcher.add(getUpdate(sequence));
    }
  }

  /** Gives up the requests that were sent under a caller id that has expired. */
  void failSentRequests() {
    while (isAwaitingResults()) {
      failOldest("this member was silent for so long that its caller id expired");
    }
  }

  /** Ends every update, because the member is closing. */
  void close() {
    while (hasUnresolvedUpdates()) {
      failOldest("the member has closed");
    }
    backlogLimiter.recordBacklog(0, false);
    lateEndSequence = 0;
    deliverReleasedUpdates(context.readClockNs());
    while (!isEmpty()) {
      PendingUpdate update = getUpdate(deliverSequence);
      if (update.bounds != null) {
        update.setFailure(Outcome.UNKNOWN, "the member has closed");
      }
      deliverOldest();
    }
  }

  /** Returns whether the backlog is lasting. All updates must have a deadline. */
  private boolean recordWait() {
    long nowNs = context.getNowNs();
    long waitNs =
        hasUnsentUpdates()
            ? Math.max(1, nowNs + updateTimeoutNs - getUpdate(unsentSequence).deadlineNs)
            : 0;
    return overload.recordWait(waitNs, nowNs);
  }

  /** Returns how long the unresolved updates may go unvisited. */
  private long getIdleNs() {
    return sendSequence < nextSequence
        ? 0
        : Math.clamp(gapRunTimeNs - context.getRunTimeNs(), 0, context.getRetryTimeoutNs() / 2);
  }

  private void deliverReleasedUpdates(long nowNs) {
    long firstSequence = deliverSequence;
    while (deliverSequence < awaitedSequence) {
      PendingUpdate update = getUpdate(deliverSequence);
      if (update.bounds != null) {
        long waitNs = update.releaseTimeNs - update.bounds.getLowNs(nowNs);
        if (waitNs > 0) {
          // The bounds may tighten meanwhile.
          releaseDueNs = nowNs + Math.min(waitNs, context.getRetryTimeoutNs());
          break;
        }
        localReader.raiseMinimumReadTime(partitionId, update.epoch, update.releaseTimeNs);
      } else if (deliverSequence < lateEndSequence && nowNs < update.deadlineNs) {
        releaseDueNs = update.deadlineNs;
        break;
      }
      if (deliverSequence < untimedSequence) {
        context.getUpdateLatencies().recordLatency(nowNs - update.deadlineNs + updateTimeoutNs);
      }
      deliverOldest();
    }
    loadedDeliveryCount =
        (int) Math.min(deliverSequence - firstSequence + 1, MAX_PREFETCHED_DELIVERIES);
  }

  /** After a timeout, the missing results have had their time. */
  private void recordEarlyResult(long sequence) {
    highestEarlySequence = Math.max(highestEarlySequence, sequence);
    if (gapRunTimeNs == Long.MAX_VALUE) {
      gapEndSequence = sequence;
      long holdNs = timeoutCount > 0 ? 0 : context.getReorderTimeoutNs();
      gapRunTimeNs = Math.max(minGapRunTimeNs, context.getRunTimeNs() + holdNs);
    }
  }

  private void repeatRequestsOfLostResults(long runTimeNs) {
    gapRunTimeNs = Long.MAX_VALUE;
    if (awaitedSequence < gapEndSequence) {
      repeatRequests(awaitedSequence, highestEarlySequence);
      minGapRunTimeNs = runTimeNs + context.getRetryTimeoutNs();
    } else if (awaitedSequence < highestEarlySequence) {
      recordEarlyResult(highestEarlySequence);
    }
  }

  /** Sends one message of consecutive requests. Returns false if the window admits none. */
  private boolean sendMessage(int callerId, SendWindow window, long limit) {
    while (sendSequence < limit && !getUpdate(sendSequence).isSendDue) {
      sendSequence++;
    }
    if (sendSequence == limit) {
      return false;
    }
    long firstSequence = sendSequence;
    long remainingNs = getUpdate(firstSequence).deadlineNs - context.getNowNs();
    MessageWriter writer = beginRequests(callerId, firstSequence, remainingNs);
    for (long end = Math.min(limit, firstSequence + MAX_REQUESTS_PER_MESSAGE);
        sendSequence < end;
        sendSequence++) {
      PendingUpdate update = getUpdate(sendSequence);
      if (!update.isSendDue
          || REQUEST_HEADER_LENGTH + update.getPayloadLength() > writer.getRemainingLength()
          || !window.tryAcquire(update, sendSequence - awaitedSequence, context.getRunTimeNs())) {
        break;
      }
      update.writeRequest(writer);
      update.isSendDue = false;
      if (sendSequence < unsentSequence) {
        context.increment(Counter.REPEATED_REQUESTS);
      }
    }
    if (sendSequence > firstSequence) {
      writer.send(window.primaryMemberId);
    }
    return sendSequence > firstSequence;
  }

  private MessageWriter beginRequests(int callerId, long firstSequence, long remainingNs) {
    MessageWriter writer = context.getWriter().begin(MessageType.REQUESTS, partitionId);
    MaxQueueWait.write(writer, remainingNs);
    return writer.putInt(callerId).putLong(awaitedSequence).putLong(firstSequence);
  }

  private void failOldest(String error) {
    PendingUpdate update = getUpdate(awaitedSequence);
    boolean wasSent = isAwaitingResults();
    if (wasSent) {
      context.increment(Counter.UNKNOWN_OUTCOMES);
    }
    update.setFailure(wasSent ? Outcome.UNKNOWN : Outcome.NOT_APPLIED, error);
    markResolved(update);
  }

  private void markResolved(PendingUpdate update) {
    update.isResolved = true;
    update.isSendDue = false;
    while (hasUnresolvedUpdates() && getUpdate(awaitedSequence).isResolved) {
      // The replicas keep a result until all earlier ones have arrived, so it stays charged.
      SendWindow.release(getUpdate(awaitedSequence++));
      recordProgress();
    }
    roundTrip.recordProgress(awaitedSequence, context.getNowNs());
    idleRoundTrip.recordProgress(awaitedSequence, context.getNowNs());
    sendSequence = Math.max(sendSequence, awaitedSequence);
    unsentSequence = Math.max(unsentSequence, awaitedSequence);
  }

  private void recordProgress() {
    timeoutCount = 0;
    progressRunTimeNs = context.getRunTimeNs();
  }

  private void deliverOldest() {
    PendingUpdate update = getUpdate(deliverSequence);
    updates[(int) deliverSequence++ & (updates.length - 1)] = null;
    update.deliver();
  }

  private PendingUpdate getUpdate(long sequence) {
    return Objects.requireNonNull(updates[(int) sequence & (updates.length - 1)]);
  }
}
