package io.stategrid.internal.listener;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.transfer.BlockPool;
import io.stategrid.internal.transfer.RangeBuffer;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;

/**
 * Follows one partition's committed log by (epoch, index), and passes each entry to a feed once and
 * in order. It stores no rows. It starts at any section that closes a timestamp, and asks the
 * primary for entries that were lost or conflated; {@code ChangeServer} documents those messages.
 *
 * <p>It has no timer. Each heartbeat of a live primary has a section, which repeats a due request.
 */
final class ChangeFollower {
  private static final long NOT_STARTED = -1;

  /** A gap that no repair has shortened for this long, although frames arrive, is an overflow. */
  private static final long STALL_TIMEOUT_NS = 3_000_000_000L;

  /** A longer time between two sections is an outage of the partition, and no part of a stall. */
  private static final long MAX_SECTION_GAP_NS = 250_000_000;

  /** After this many requests without progress, every other one takes the route of the frames. */
  private static final int ATTEMPTS_BEFORE_ROUTE = 2;

  private final MemberContext context;
  private final RequestWindow window;
  private final int partitionId;
  private final PartitionFeed feed;
  private final IntPredicate isTableSubscribed;
  private final RangeBuffer bufferedRanges;
  private final LogRange receivedRange = new LogRange(true);

  private int epoch;
  private long primaryMemberId;
  private int lastEpoch;
  private long lastIndex = NOT_STARTED;

  /**
   * The last published entry that is known to be missing. Later ones are buffered or in transit.
   */
  private long gapEndIndex = NOT_STARTED;

  /** The highest index that was passed on or buffered. */
  private long acceptedIndex;

  private long lastSectionRunTimeNs;
  private long stallDurationNs;
  private int attemptCount;
  private long nextRequestRunTimeNs;
  private int requestSlot = RequestWindow.NO_SLOT;

  ChangeFollower(
      MemberContext context,
      RequestWindow window,
      BlockPool blockPool,
      int partitionId,
      PartitionFeed feed,
      IntPredicate isTableSubscribed) {
    this.isTableSubscribed = isTableSubscribed;
    this.context = context;
    this.window = window;
    this.partitionId = partitionId;
    this.feed = feed;
    bufferedRanges = new RangeBuffer(blockPool);
  }

  PartitionFeed getFeed() {
    return feed;
  }

  /** The entries that were accepted earlier may be conflated in the writer's tables. */
  void addWriter(SubscriptionWriter writer) {
    feed.addWriter(writer, acceptedIndex);
  }

  /** Handles a section from {@code memberId}, whose clock has {@code bounds}. */
  void onSection(long memberId, ClockBounds bounds, Frame.Section section) {
    if (section.epoch < epoch) {
      return;
    }
    if (section.epoch > epoch) {
      epoch = section.epoch;
      primaryMemberId = memberId;
      forgetGap();
    }
    feed.setClock(epoch, bounds);
    boolean isClosed = section.closedNs != Long.MIN_VALUE;
    if (isClosed && section.range.getLastIndex() <= lastIndex && lastEpoch < epoch) {
      restart(); // The epoch begins before entries of the feed, as after a forced recovery.
    }
    long runTimeNs = context.getRunTimeNs();
    stallDurationNs =
        hasGap()
            ? stallDurationNs + Math.min(runTimeNs - lastSectionRunTimeNs, MAX_SECTION_GAP_NS)
            : 0;
    lastSectionRunTimeNs = runTimeNs;
    if (stallDurationNs > STALL_TIMEOUT_NS) {
      restart();
    }
    if (lastIndex != NOT_STARTED) {
      offerRange(section.range);
      requestChangesIfDue();
    } else if (isClosed) {
      lastEpoch = epoch;
      lastIndex = section.range.getLastIndex();
      feed.start(lastIndex, section.closedNs);
    }
  }

  /** Handles CHANGES, after its partition id. */
  void onChanges(MessageReader response) {
    if (response.getInt() != epoch || lastIndex == NOT_STARTED) {
      return;
    }
    if (!response.getBoolean()) {
      if (response.getLong() == lastIndex) {
        restart();
      }
      return;
    }
    boolean isLast = response.getBoolean();
    long previousIndex = lastIndex;
    offerRange(receivedRange.readFrom(response));
    if (isLast && lastIndex > previousIndex) {
      context.increment(Counter.SUBSCRIPTION_REPAIRS);
      finishRequest();
      requestChangesIfDue();
    }
  }

  private void offerRange(LogRange range) {
    if (range.getLastIndex() <= lastIndex) {
      return;
    }
    boolean hadGap = hasGap();
    if (range.isConflated(isTableSubscribed)) {
      gapEndIndex = Math.max(gapEndIndex, range.getLastIndex());
      return;
    }
    acceptedIndex = Math.max(acceptedIndex, range.getLastIndex());
    if (range.getPreviousIndex() > lastIndex) {
      gapEndIndex = Math.max(gapEndIndex, bufferedRanges.add(range));
      if (!hadGap) {
        gapEndIndex = Math.max(gapEndIndex, range.getPreviousIndex());
        // If the host has lost the frame, the copy's repair sends it to every subscriber here.
        nextRequestRunTimeNs = context.getRunTimeNs() + context.getRetryTimeoutNs() / 2;
      }
    } else {
      for (LogRange next = range; next != null; next = bufferedRanges.pollAfter(lastIndex)) {
        appendRange(next);
      }
      if (hadGap && !hasGap()) {
        finishRequest();
      }
    }
  }

  /** Appends the entries after {@link #lastIndex}, which is not before the start of the range. */
  private void appendRange(LogRange range) {
    DirectBuffer buffer = range.getBuffer();
    int limit = range.getOffset() + range.getLength();
    int previousEpoch = range.getPreviousEpoch();
    for (int batch = range.getOffset();
        batch < limit;
        batch += ChangeBatch.getLength(buffer, batch)) {
      int batchEpoch = ChangeBatch.getEpoch(buffer, batch);
      if (ChangeBatch.getLastIndex(buffer, batch) > lastIndex) {
        boolean overlaps = ChangeBatch.getFirstIndex(buffer, batch) <= lastIndex;
        if ((overlaps ? batchEpoch : previousEpoch) != lastEpoch
            || !feed.appendBatch(buffer, batch, lastIndex)) {
          restart();
          return;
        }
        lastEpoch = batchEpoch;
        lastIndex = ChangeBatch.getLastIndex(buffer, batch);
        stallDurationNs = 0;
      }
      previousEpoch = batchEpoch;
    }
  }

  private boolean hasGap() {
    return lastIndex < gapEndIndex;
  }

  private void requestChangesIfDue() {
    long runTimeNs = context.getRunTimeNs();
    if (!hasGap() || runTimeNs < nextRequestRunTimeNs) {
      return;
    }
    long deadlineNs = runTimeNs + context.getRetryTimeoutNs();
    requestSlot = window.acquireSlot(runTimeNs, deadlineNs);
    if (requestSlot != RequestWindow.NO_SLOT) {
      nextRequestRunTimeNs = deadlineNs;
      boolean isRouted = attemptCount >= ATTEMPTS_BEFORE_ROUTE && attemptCount % 2 == 0;
      attemptCount++;
      MessageWriter request =
          context
              .getWriter()
              .begin(MessageType.CHANGES_REQUEST, partitionId)
              .putInt(epoch)
              .putInt(lastEpoch)
              .putLong(lastIndex)
              .putLong(gapEndIndex)
              .putBoolean(isRouted);
      ChangeServer.sendMessage(request, primaryMemberId, isRouted);
    }
  }

  private void finishRequest() {
    if (requestSlot != RequestWindow.NO_SLOT && context.getRunTimeNs() < nextRequestRunTimeNs) {
      window.releaseSlot(requestSlot);
    }
    requestSlot = RequestWindow.NO_SLOT;
    nextRequestRunTimeNs = 0;
    attemptCount = 0;
  }

  private void forgetGap() {
    finishRequest();
    bufferedRanges.clear();
    gapEndIndex = NOT_STARTED;
    // After an accepted loss, the log may never reach the discarded ranges.
    acceptedIndex = Math.max(lastIndex, 0);
    feed.limitStartIndexes(acceptedIndex);
  }

  /** Gives up the entries after {@link #lastIndex}. The next closed section is a new start. */
  void restart() {
    forgetGap();
    lastIndex = NOT_STARTED;
    acceptedIndex = 0;
    feed.stop();
  }
}
