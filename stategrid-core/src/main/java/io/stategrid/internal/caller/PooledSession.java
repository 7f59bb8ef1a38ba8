package io.stategrid.internal.caller;

import java.util.stream.IntStream;
import io.stategrid.Completion;
import io.stategrid.CompletionHandler;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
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
  private static final int MAX_PREFETCHED_COUNT = 64;
  private static final int MAX_ERASED_COUNT = 8;

  private final class SessionUpdate extends PendingUpdate {
    final int index;

    SessionUpdate(int index) {
      this.index = index;
    }

    @Override
    protected void deliver() {
      completions.addIndex(index);
    }
  }

  private final UpdateAgent agent;
  private final IndexQueue completions;
  private final SessionUpdate[] updates;

  /** By index: the update has been submitted, and no poll has taken it yet. */
  private final boolean[] isOutstanding;

  /** A stack, so that a light load reuses a few updates that stay in the cache. */
  private final int[] freeIndexes;

  private final UnsafeBuffer encoder = new UnsafeBuffer();
  private final AtomicLong activeThreadId = new AtomicLong(NO_THREAD);

  /** Replaces {@link #completions} once the member has failed. */
  private @Nullable ArrayDeque<SessionUpdate> finalCompletions;

  /** How many of the oldest completions have been prefetched. */
  private int prefetchedCount;

  @SuppressWarnings("UnusedVariable") // It keeps the JIT compiler from removing the loads.
  private long loadedWord;

  /** How many more submissions find their update erased. It affects only their speed. */
  private int erasedCount;

  private int freeCount;
  private volatile boolean isClosed;

  public PooledSession(UpdateAgent agent, int maxInFlight) {
    if (maxInFlight < 1 || maxInFlight > MAX_IN_FLIGHT_LIMIT) {
      throw new IllegalArgumentException(
          "maxInFlight=" + maxInFlight + " must be between 1 and " + MAX_IN_FLIGHT_LIMIT);
    }
    this.agent = agent;
    completions = new IndexQueue(maxInFlight);
    updates = new SessionUpdate[maxInFlight];
    Arrays.setAll(updates, SessionUpdate::new);
    isOutstanding = new boolean[maxInFlight];
    freeIndexes = IntStream.range(0, maxInFlight).toArray();
    freeCount = maxInFlight;
  }

  @Override
  public <A> boolean trySubmit(
      Processor<A, ?> processor, long routingKey, Value<A> arguments, long correlationId) {
    boolean isNested = isActiveThread();
    if (!tryBeginSubmission(isNested)) {
      return false;
    }
    try {
      prepareTopUpdate().setCall(processor, routingKey, arguments, correlationId);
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
      prepareTopUpdate().setWrite(routingKey, row, correlationId, encoder);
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
      removeCompletion(update);
      freeUpdate(update);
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
    return updates.length - freeCount;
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
    return (prefetchedCount > 0 || completions.getSize() > 0 || agent.isAbandoned()) && tryEnter(isNested);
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

  private void freeUpdate(SessionUpdate update) {
    freeIndexes[freeCount++] = update.index;
    erasedCount = 0;
  }

  /**
   * The agent's cache still shares a free update's lines. Each submission has a memory fence, which
   * would wait for them, so one submission takes those of the next ones too.
   */
  private SessionUpdate prepareTopUpdate() {
    if (erasedCount == 0) {
      erasedCount = Math.min(freeCount, MAX_ERASED_COUNT);
      for (int index = freeCount - erasedCount; index < freeCount; index++) {
        updates[freeIndexes[index]].eraseRequest();
      }
    }
    erasedCount--;
    return getTopUpdate();
  }

  private SessionUpdate getTopUpdate() {
    return updates[freeIndexes[freeCount - 1]];
  }

  private boolean submitTopUpdate() {
    SessionUpdate update = getTopUpdate();
    if (agent.isAbandoned()) {
      update.setFailure(Outcome.NOT_APPLIED, UpdateAgent.FAILURE_ERROR);
      getFinalCompletions().add(update);
    } else if (!agent.trySubmit(update)) {
      return false;
    }
    isOutstanding[freeIndexes[--freeCount]] = true;
    return true;
  }

  private boolean deliverNext(CompletionHandler handler) {
    SessionUpdate update = peekCompletion();
    if (update == null) {
      return false;
    }
    CompletionData completion = new CompletionData();
    completion.copyContent(update);
    removeCompletion(update);
    try {
      handler.onCompletion(completion);
    } finally {
      freeUpdate(update);
    }
    return true;
  }

  /** Returns the same update until {@link #removeCompletion}, so a failed copy loses nothing. */
  private @Nullable SessionUpdate peekCompletion() {
    if (agent.isAbandoned()) {
      return getFinalCompletions().peek();
    }
    if (prefetchedCount == 0) {
      prefetchCompletions();
    }
    return prefetchedCount == 0 ? null : updates[completions.getIndex(0)];
  }

  private void removeCompletion(SessionUpdate update) {
    isOutstanding[update.index] = false;
    if (finalCompletions != null) {
      finalCompletions.remove();
    } else {
      completions.removeOldest();
      prefetchedCount--;
    }
  }

  /** The agent has written the updates, and loads in a short loop overlap those cache misses. */
  private void prefetchCompletions() {
    int count = Math.min(completions.getSize(), MAX_PREFETCHED_COUNT);
    long sum = 0;
    for (int offset = 0; offset < count; offset++) {
      sum += updates[completions.getIndex(offset)].loadFields();
    }
    for (int offset = 0; offset < count; offset++) {
      sum += updates[completions.getIndex(offset)].loadPayload();
    }
    loadedWord = sum;
    prefetchedCount = count;
  }

  /**
   * Ends the updates that the agent of a failed member still has. It may yet change them, so they
   * are replaced. The method can be repeated after an {@link OutOfMemoryError}.
   */
  private ArrayDeque<SessionUpdate> getFinalCompletions() {
    if (finalCompletions != null) {
      return finalCompletions;
    }
    ArrayDeque<SessionUpdate> queue = new ArrayDeque<>(updates.length);
    boolean[] isDelivered = new boolean[updates.length];
    for (int offset = 0, count = completions.getSize(); offset < count; offset++) {
      queue.add(updates[completions.getIndex(offset)]);
      isDelivered[queue.getLast().index] = true;
    }
    for (SessionUpdate update : updates) {
      if (isOutstanding[update.index] && !isDelivered[update.index]) {
        SessionUpdate replacement = new SessionUpdate(update.index);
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
