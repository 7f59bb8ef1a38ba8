package io.stategrid.internal.caller;

import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PrimaryDirectory;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.protocol.ResultRecord;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Takes the updates of all threads of this process, and routes their results back. */
public final class UpdateAgent {
  /** The error of a call that ends because its member has failed. */
  public static final String FAILURE_ERROR = "the member has failed";

  /** The error of a low-priority call that is refused. */
  public static final String OVERLOAD_ERROR =
      "the partition is overloaded, and the processor has a low priority";

  /** Each session is bounded, but an application can open any number of them. */
  private static final int MAX_PENDING_COUNT = 1 << 18;

  private final MemberContext context;
  private final int queueCapacity;
  private final int cycleBudgetBytes;
  private final SubmissionQueue<PendingUpdate> submissions;
  private final UpdateBatch batch = new UpdateBatch();
  private final Consumer<PendingUpdate> batchAdder = batch::add;
  private final UpdatePrefetcher prefetcher = new UpdatePrefetcher();
  private final RequestChannel[] channels;

  /** Those of each channel. A submitter would miss the cache in the channel itself. */
  private final AtomicInteger[] sessionLimits;

  /** When each channel next has work. It is dense, so an idle channel costs no cache miss. */
  private final long[] dueTimesNs;

  /** The channels that have a due time. */
  private final BitSet activePartitionIds = new BitSet();

  /** The least of {@link #dueTimesNs}. */
  private long earliestDueNs = Long.MAX_VALUE;

  private final Long2ObjectHashMap<SendWindow> windows = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<EntryLengthEstimate> entryEstimates = new Int2ObjectHashMap<>();
  private final ProcessorGate processorGate;

  /** The refusals on submitting threads that the agent has not yet added to its counter. */
  private final AtomicLong submitterRefusalCount = new AtomicLong();

  private int pendingCount;
  private int callerId;
  private int memberCount;
  private int firstPartitionId;
  private int remainingCycleBytes;
  private boolean isClosing;
  private volatile boolean isAbandoned;

  /** Refuses submissions, because an update that waited in the queue would have no deadline. */
  private volatile boolean isFull;

  public UpdateAgent(
      MemberContext context,
      PrimaryDirectory primaries,
      LocalReader localReader,
      Capacities.Requests capacities) {
    this.context = context;
    processorGate = new ProcessorGate(context);
    queueCapacity = capacities.queueCapacity();
    cycleBudgetBytes = capacities.cycleBudgetBytes();
    submissions =
        new SubmissionQueue<>(
            queueCapacity,
            context.getWaker(),
            update -> {
              update.setFailure(Outcome.NOT_APPLIED, "the member has closed");
              update.deliver();
            });
    channels = new RequestChannel[context.getConfig().getPartitionCount()];
    dueTimesNs = new long[channels.length];
    Arrays.fill(dueTimesNs, Long.MAX_VALUE);
    Arrays.setAll(channels, id -> new RequestChannel(context, id, primaries, localReader));
    sessionLimits =
        Arrays.stream(channels).map(RequestChannel::getSessionLimit).toArray(AtomicInteger[]::new);
    context.addProblemSource(this::collectProblems);
  }

  /** Queues an update, from any thread. Returns false for back pressure. */
  public boolean trySubmit(PendingUpdate update) {
    return !isFull && submissions.offer(update);
  }

  int getPartitionCount() {
    return sessionLimits.length;
  }

  /** Returns how many updates a session may have in flight to a partition. For any thread. */
  int getSessionLimit(int partitionId) {
    return sessionLimits[partitionId].get();
  }

  /**
   * Returns whether {@code update} has a low priority and its partition is overloaded, and if so
   * counts a refusal. Any thread may call this.
   */
  public boolean isRefusedForOverload(PendingUpdate update) {
    boolean isRefused =
        update.isLowPriority()
            && channels[Partitioner.getPartitionId(update.getRoutingKey(), channels.length)]
                .isOverloaded();
    if (isRefused) {
      submitterRefusalCount.incrementAndGet();
    }
    return isRefused;
  }

  /** Throws unless the table of {@code row} is declared. Any thread may call this. */
  public void requireDeclared(Row<?> row) {
    context.getDeclarationGate().requireDeclared(row);
  }

  /** Returns whether calls of {@code processor} are accepted. Any thread may call this. */
  public boolean isCallable(Processor<?, ?> processor) {
    return processorGate.isCallable(processor);
  }

  public void onClusterState(ClusterState state) {
    processorGate.setMembers(state.members());
    Member self = state.findMember(context.getMemberId());
    int newCallerId = self == null ? 0 : self.callerId();
    if (newCallerId != callerId) {
      callerId = newCallerId;
      IntStream.range(0, channels.length).forEach(id -> activateChannel(id).failSentRequests());
    }
    memberCount = state.members().size();
    windows.keySet().removeIf(memberId -> state.findMember(memberId) == null);
    windows.values().forEach(window -> window.setMemberCount(memberCount));
  }

  /** Repeats the outstanding requests of a partition at once, because it has a new primary. */
  public void onNewPrimary(int partitionId) {
    activateChannel(partitionId).onNewPrimary();
  }

  /** Handles RESULTS. */
  public void onResults(long memberId, MessageReader reader) {
    int resultCallerId = reader.getInt();
    long sendTimeNs = reader.getLong();
    int share = Byte.toUnsignedInt(reader.getByte());
    int windowScale = Byte.toUnsignedInt(reader.getByte());
    SendWindow window = windows.get(memberId);
    if (window != null) {
      window.recordShare(share, context.getRunTimeNs());
      window.setScale(windowScale);
    }
    ClockBounds bounds = null;
    prefetchResults(reader);
    DirectBuffer buffer = reader.getBuffer();
    while (reader.getRemainingLength() > 0) {
      int result = ResultRecord.readValid(reader);
      bounds = bounds == null ? context.observeClock(memberId, sendTimeNs) : bounds;
      if (resultCallerId != callerId || bounds == null) {
        return;
      }
      PendingUpdate update =
          activateChannel(ResultRecord.getPartitionId(buffer, result))
              .resolve(
                  ResultRecord.getSequence(buffer, result),
                  ResultRecord.getEpoch(buffer, result),
                  bounds,
                  ResultRecord.getReleaseTimeNs(buffer, result),
                  ResultRecord.getResultLength(buffer, result));
      if (update != null) {
        if (update.entryEstimate != null) {
          update.entryEstimate.recordEntry(
              ResultRecord.getEntryLength(buffer, result),
              ResultRecord.getResultLength(buffer, result));
        }
        update.setResult(
            ResultRecord.getKind(buffer, result),
            ResultRecord.getIndex(buffer, result),
            buffer,
            result + ResultRecord.HEADER_LENGTH,
            ResultRecord.getResultLength(buffer, result));
      }
    }
  }

  /** Handles REQUEST_GAP, after its partition id. */
  public void onGap(int partitionId, MessageReader reader) {
    if (reader.getInt() == callerId) {
      RequestChannel channel = activateChannel(partitionId);
      while (reader.getRemainingLength() > 0) {
        channel.repeatRequests(reader.getLong(), reader.getLong());
      }
    }
  }

  /** Handles CALL_RUNNING, after its partition id. */
  public void onCallRunning(int partitionId, MessageReader reader) {
    if (reader.getInt() == callerId) {
      long sequence = reader.getLong();
      int epoch = reader.getInt();
      long durationNs = reader.getLong();
      activateChannel(partitionId).onCallRunning(sequence, epoch, durationNs);
    }
  }

  /** Sends what has been submitted, and delivers what has been released. */
  public void doWork() {
    takeSubmissions();
    if (submitterRefusalCount.get() != 0) {
      context.add(Counter.LOW_PRIORITY_REFUSALS, submitterRefusalCount.getAndSet(0));
    }
    if (earliestDueNs == Long.MAX_VALUE) {
      return;
    }
    long nowNs = context.readClockNs();
    if (nowNs < earliestDueNs) {
      context.requestCycleAt(earliestDueNs);
      return;
    }
    prefetchDeliveries(nowNs);
    earliestDueNs = Long.MAX_VALUE;
    remainingCycleBytes = cycleBudgetBytes;
    // The first channel gets the free space of a shared window, so a fixed order would starve some.
    firstPartitionId = Math.max(0, activePartitionIds.nextSetBit(firstPartitionId + 1));
    serveChannels(firstPartitionId, channels.length, nowNs);
    serveChannels(0, firstPartitionId, nowNs);
    if (isFull != (pendingCount >= MAX_PENDING_COUNT)) {
      isFull = pendingCount >= MAX_PENDING_COUNT;
    }
  }

  /** Returns whether every update that the agent has taken is delivered. */
  public boolean isIdle() {
    return pendingCount == 0;
  }

  /** Returns the number of updates that the agent has taken and not yet delivered. */
  public int getPendingCount() {
    return pendingCount;
  }

  /** Takes what has been submitted, and ends all later submissions as NOT_APPLIED. */
  public void refuseNewUpdates() {
    takeSubmissions();
    isClosing = true;
  }

  /**
   * Leaves it to the submitters to end their updates, because the member has failed: the agent may
   * never run again, or may have stopped halfway through a change. Any thread may call this.
   */
  public void abandon() {
    isAbandoned = true;
  }

  public boolean isAbandoned() {
    return isAbandoned;
  }

  /** Completes every update, now and from now on, unless they have been abandoned. */
  public void close() {
    if (isAbandoned) {
      return;
    }
    isFull = false; // The closed queue ends every later submission.
    Arrays.stream(channels).forEach(RequestChannel::close);
    submissions.close();
  }

  private void collectProblems(Consumer<MemberProblem> consumer) {
    int[] partitionIds =
        IntStream.range(0, channels.length).filter(id -> channels[id].isTimingOut()).toArray();
    if (partitionIds.length > 0) {
      consumer.accept(
          MemberProblem.createFailure(
              MemberProblem.Kind.UPDATES_TIME_OUT,
              "its updates to %d partitions keep ending without a result after update_timeout=%s, first partitionId=%d"
                  .formatted(
                      partitionIds.length,
                      SettingParser.formatDuration(context.getConfig().getUpdateTimeout()),
                      partitionIds[0])));
    }
  }

  private void serveChannels(int startId, int endId, long nowNs) {
    for (int id = activePartitionIds.nextSetBit(startId);
        id >= 0 && id < endId;
        id = activePartitionIds.nextSetBit(id + 1)) {
      if (dueTimesNs[id] <= nowNs) {
        dueTimesNs[id] = serveChannel(channels[id], nowNs);
        if (dueTimesNs[id] == Long.MAX_VALUE) {
          activePartitionIds.clear(id);
        }
      }
      earliestDueNs = Math.min(earliestDueNs, dueTimesNs[id]);
      if (dueTimesNs[id] > nowNs) { // Otherwise the channel waits for a result or for a tick.
        context.requestCycleAt(dueTimesNs[id]);
      }
    }
  }

  /** Returns when {@code channel} next has work. */
  private long serveChannel(RequestChannel channel, long nowNs) {
    channel.startTimeouts(nowNs);
    long primaryMemberId = channel.hasUnresolvedUpdates() ? channel.getReachablePrimaryId() : 0;
    SendWindow window = primaryMemberId != 0 && callerId != 0 ? getWindow(primaryMemberId) : null;
    if (window != null) {
      remainingCycleBytes = channel.sendRequests(callerId, window, remainingCycleBytes);
    }
    pendingCount -= channel.getPendingCount();
    long dueNs = Math.min(channel.deliverCompletions(nowNs), channel.sendReceipt(callerId, nowNs));
    channel.checkOverload(window);
    pendingCount += channel.getPendingCount();
    return dueNs;
  }

  private void takeSubmissions() {
    for (int count = 0;
        count < queueCapacity && submissions.drain(batchAdder, UpdateBatch.CAPACITY) > 0;
        count += UpdateBatch.CAPACITY) {
      batch.prefetch();
      while (!batch.isEmpty()) {
        addUpdate(batch.remove());
      }
    }
  }

  /** Loads the updates whose results follow in a RESULTS message, without consuming it. */
  private void prefetchResults(MessageReader reader) {
    DirectBuffer buffer = reader.getBuffer();
    int limit = reader.getPosition() + reader.getRemainingLength();
    for (int result = reader.getPosition();
        result + ResultRecord.HEADER_LENGTH <= limit;
        result = ResultRecord.skip(buffer, result)) {
      int partitionId = ResultRecord.getPartitionId(buffer, result);
      if (partitionId < channels.length) {
        channels[partitionId].prefetchUpdate(ResultRecord.getSequence(buffer, result), prefetcher);
      }
    }
    prefetcher.flush();
  }

  /** Loads the updates that the channels may deliver in this duty cycle. */
  private void prefetchDeliveries(long nowNs) {
    for (int id = activePartitionIds.nextSetBit(0);
        id >= 0;
        id = activePartitionIds.nextSetBit(id + 1)) {
      if (dueTimesNs[id] <= nowNs) {
        channels[id].prefetchDeliveries(prefetcher, nowNs);
      }
    }
    prefetcher.flush();
  }

  private void addUpdate(PendingUpdate update) {
    if (isClosing || !update.tryTake()) {
      update.setFailure(
          Outcome.NOT_APPLIED,
          isClosing ? "the member is closing" : "the caller has stopped waiting");
      update.deliver();
      return;
    }
    Processor<?, ?> processor = update.getProcessor();
    String refusal = processor == null ? null : processorGate.checkCall(processor);
    if (refusal != null) {
      update.setFailure(Outcome.NOT_APPLIED, refusal);
      update.deliver();
      return;
    }

    RequestChannel channel =
        activateChannel(Partitioner.getPartitionId(update.getRoutingKey(), channels.length));
    if (update.isLowPriority() && channel.isOverloaded()) {
      channel.refuseUpdate(update);
      return;
    }
    update.entryEstimate = processor == null ? null : getEntryEstimate(processor);
    channel.add(update);
    pendingCount++;
  }

  /** Returns a channel, and has it served in this duty cycle. */
  private RequestChannel activateChannel(int partitionId) {
    dueTimesNs[partitionId] = 0;
    earliestDueNs = 0;
    activePartitionIds.set(partitionId);
    return channels[partitionId];
  }

  private EntryLengthEstimate getEntryEstimate(Processor<?, ?> processor) {
    EntryLengthEstimate estimate = entryEstimates.get(processor.getId());
    if (estimate == null) {
      estimate = new EntryLengthEstimate(processor);
      entryEstimates.put(processor.getId(), estimate);
    }
    return estimate;
  }

  private SendWindow getWindow(long primaryMemberId) {
    SendWindow window = windows.get(primaryMemberId);
    if (window == null) {
      window = new SendWindow(primaryMemberId, memberCount);
      windows.put(primaryMemberId, window);
    }
    return window;
  }
}
