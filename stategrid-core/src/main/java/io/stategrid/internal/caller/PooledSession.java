package io.stategrid.internal.caller;

import io.stategrid.Completion;
import io.stategrid.CompletionHandler;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.protocol.Partitioner;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An update session whose updates are preallocated, so that no queue of it can overflow. One thread
 * at a time is inside it; any other gets back pressure, or no completions, instead of waiting.
 */
public final class PooledSession implements UpdateSession {
  private static final int MAX_IN_FLIGHT_LIMIT = 1 << 20;
  private static final long NO_THREAD = 0;

  private final class SessionUpdate extends PendingUpdate {
    final int index;

    /** It has been submitted, and no poll has taken it yet. */
    boolean isOutstanding;

    int partitionId;

    SessionUpdate(int index) {
      this.index = index;
    }

    @Override
    protected void deliver() {
      completions.add(this);
    }
  }

  private final UpdateAgent agent;
  private final OneToOneConcurrentArrayQueue<PendingUpdate> completions;
  private final SessionUpdate[] updates;

  /** A stack, so that a light load reuses a few updates that stay in the cache. */
  private final SessionUpdate[] freeUpdates;

  /** The outstanding updates of each partition. */
  private final int[] outstandingCounts;

  private final UnsafeBuffer encoder = new UnsafeBuffer();
  private final UpdateBatch completedBatch = new UpdateBatch();
  private final Consumer<PendingUpdate> batchAdder = completedBatch::add;
  private final AtomicLong activeThreadId = new AtomicLong(NO_THREAD);

  /** Low-priority updates that have ended without a visit of the agent. */
  private final ArrayDeque<PendingUpdate> refusedUpdates;

  /** Replaces {@link #completions} once the member has failed. */
  private @Nullable ArrayDeque<PendingUpdate> finalCompletions;

  /** The next completion while a poll copies it, so that a failed copy loses nothing. */
  private @Nullable SessionUpdate uncopiedUpdate;

  private int freeCount;
  private volatile boolean isClosed;

  public PooledSession(UpdateAgent agent, int maxInFlight) {
    if (maxInFlight < 1 || maxInFlight > MAX_IN_FLIGHT_LIMIT) {
      throw new IllegalArgumentException(
          "maxInFlight=" + maxInFlight + " must be between 1 and " + MAX_IN_FLIGHT_LIMIT);
    }
    this.agent = agent;
    completions = new OneToOneConcurrentArrayQueue<>(maxInFlight);
    refusedUpdates = new ArrayDeque<>(maxInFlight);
    updates = new SessionUpdate[maxInFlight];
    Arrays.setAll(updates, SessionUpdate::new);
    freeUpdates = updates.clone();
    freeCount = maxInFlight;
    outstandingCounts = new int[agent.getPartitionCount()];
  }

  @Override
  public <A> boolean trySubmit(
      Processor<A, ?> processor, long routingKey, Value<A> arguments, long correlationId) {
    boolean isNested = isActiveThread();
    if (!tryBeginSubmission(isNested)) {
      return false;
    }
    try {
      freeUpdates[freeCount - 1].setCall(processor, routingKey, arguments, correlationId);
      return submitTopUpdate();
    } finally {
      exit(isNested);
    }
  }

  @Override
  public boolean tryPut(long routingKey, Row<?> row, long correlationId) {
    agent.requireDeclared(row);
    boolean isNested = isActiveThread();
    if (!tryBeginSubmission(isNested)) {
      return false;
    }
    try {
      freeUpdates[freeCount - 1].setWrite(routingKey, row, correlationId, encoder);
      return submitTopUpdate();
    } finally {
      exit(isNested);
    }
  }

  @Override
  public Completion newCompletion() {
    return new CompletionBuffer();
  }

  @Override
  public boolean poll(Completion target) {
    if (!(target instanceof CompletionBuffer buffer)) {
      throw new IllegalArgumentException("target must come from UpdateSession.newCompletion()");
    }
    boolean isNested = isActiveThread();
    if (!tryBeginPoll(isNested)) {
      return false;
    }
    try {
      SessionUpdate update = peekCompletion();
      if (update == null) {
        return false;
      }
      buffer.copyContent(update);
      uncopiedUpdate = null;
      freeUpdates[freeCount++] = update;
      return true;
    } finally {
      exit(isNested);
    }
  }

  @Override
  public int poll(CompletionHandler handler) {
    boolean isNested = isActiveThread();
    if (!tryBeginPoll(isNested)) {
      return 0;
    }
    try {
      int count = 0;
      for (int limit = getInFlightCount(); count < limit && deliverNext(handler); ) {
        count++;
      }
      return count;
    } finally {
      exit(isNested);
    }
  }

  @Override
  public int getInFlightCount() {
    var _ = activeThreadId.get(); // Makes another thread's calls visible.
    return freeUpdates.length - freeCount;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Returns whether the call comes from a handler of this session. */
  private boolean isActiveThread() {
    return activeThreadId.get() == Thread.currentThread().threadId();
  }

  private boolean tryEnter(boolean isNested) {
    return isNested || activeThreadId.compareAndSet(NO_THREAD, Thread.currentThread().threadId());
  }

  private void exit(boolean isNested) {
    if (!isNested) {
      activeThreadId.setRelease(NO_THREAD);
    }
  }

  private boolean tryBeginPoll(boolean isNested) {
    boolean isEmpty =
        completions.isEmpty()
            && completedBatch.isEmpty()
            && refusedUpdates.isEmpty()
            && uncopiedUpdate == null;
    return (!isEmpty || agent.isAbandoned()) && tryEnter(isNested);
  }

  private boolean tryBeginSubmission(boolean isNested) {
    GuardedThread.checkCallingThread();
    if (isClosed) {
      throw new IllegalStateException("the update session is closed");
    }
    // A submitter that spins on a full session must not keep a poller out.
    if (freeCount == 0 || !tryEnter(isNested)) {
      return false;
    }
    if (freeCount == 0) {
      exit(isNested);
      return false;
    }
    return true;
  }

  private boolean submitTopUpdate() {
    SessionUpdate update = freeUpdates[freeCount - 1];
    int partitionId = Partitioner.getPartitionId(update.getRoutingKey(), outstandingCounts.length);
    update.partitionId = partitionId;
    if (agent.isAbandoned()) {
      update.setFailure(Outcome.NOT_APPLIED, UpdateAgent.FAILURE_ERROR);
      getFinalCompletions().add(update);
    } else if (agent.isRefusedForOverload(update)) {
      update.setFailure(Outcome.NOT_APPLIED, UpdateAgent.OVERLOAD_ERROR);
      refusedUpdates.add(update);
    } else if (outstandingCounts[partitionId] >= agent.getSessionLimit(partitionId)
        || !agent.trySubmit(update)) {
      return false;
    }
    update.isOutstanding = true;
    outstandingCounts[partitionId]++;
    freeCount--;
    return true;
  }

  private boolean deliverNext(CompletionHandler handler) {
    SessionUpdate update = peekCompletion();
    if (update == null) {
      return false;
    }
    CompletionData completion = new CompletionData();
    completion.copyContent(update);
    uncopiedUpdate = null;
    try {
      handler.onCompletion(completion);
    } finally {
      freeUpdates[freeCount++] = update;
    }
    return true;
  }

  /** Returns the same update until the caller clears {@link #uncopiedUpdate}. */
  private @Nullable SessionUpdate peekCompletion() {
    if (uncopiedUpdate == null) {
      uncopiedUpdate =
          (SessionUpdate) (agent.isAbandoned() ? getFinalCompletions().poll() : removeDelivered());
      if (uncopiedUpdate != null) {
        uncopiedUpdate.isOutstanding = false;
        outstandingCounts[uncopiedUpdate.partitionId]--;
      }
    }
    return uncopiedUpdate;
  }

  private @Nullable PendingUpdate removeDelivered() {
    if (completedBatch.isEmpty()) {
      if (completions.drain(batchAdder, UpdateBatch.CAPACITY) == 0) {
        return refusedUpdates.poll();
      }
      completedBatch.prefetch();
    }
    return completedBatch.remove();
  }

  /**
   * Ends the updates that the agent of a failed member still has. It may yet change them, so they
   * are replaced. The method can be repeated after an {@link OutOfMemoryError}.
   */
  private ArrayDeque<PendingUpdate> getFinalCompletions() {
    if (finalCompletions != null) {
      return finalCompletions;
    }
    ArrayDeque<PendingUpdate> queue = new ArrayDeque<>(updates.length);
    for (PendingUpdate update; (update = removeDelivered()) != null; ) {
      queue.add(update);
    }
    boolean[] isDelivered = new boolean[updates.length];
    queue.forEach(update -> isDelivered[((SessionUpdate) update).index] = true);
    for (SessionUpdate update : updates) {
      if (update.isOutstanding && !isDelivered[update.index]) {
        SessionUpdate replacement = new SessionUpdate(update.index);
        replacement.isOutstanding = true;
        replacement.setCorrelationId(update.getCorrelationId());
        replacement.setFailure(Outcome.UNKNOWN, UpdateAgent.FAILURE_ERROR);
        updates[update.index] = replacement;
        queue.add(replacement);
      }
    }
    finalCompletions = queue;
    return queue;
  }
}
