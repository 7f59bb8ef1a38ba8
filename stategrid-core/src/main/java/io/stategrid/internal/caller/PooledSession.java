package io.stategrid.internal.caller;

import io.stategrid.CompletionHandler;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/** An update session whose updates are preallocated, so that no queue of it can overflow. */
public final class PooledSession implements UpdateSession {
  private static final int MAX_IN_FLIGHT_LIMIT = 1 << 20;

  private final class SessionUpdate extends PendingUpdate {
    @Override
    protected void deliver() {
      completions.add(this);
    }
  }

  private final UpdateAgent agent;
  private final OneToOneConcurrentArrayQueue<PendingUpdate> completions;

  /** A stack, so that a light load reuses a few updates that stay in the cache. */
  private final PendingUpdate[] freeUpdates;

  private final UnsafeBuffer encoder = new UnsafeBuffer();
  private final UpdateBatch completedBatch = new UpdateBatch();
  private final Consumer<PendingUpdate> batchAdder = completedBatch::add;
  private int freeCount;
  private boolean isClosed;

  public PooledSession(UpdateAgent agent, int maxInFlight) {
    if (maxInFlight < 1 || maxInFlight > MAX_IN_FLIGHT_LIMIT) {
      throw new IllegalArgumentException(
          "maxInFlight=" + maxInFlight + " must be between 1 and " + MAX_IN_FLIGHT_LIMIT);
    }
    this.agent = agent;
    completions = new OneToOneConcurrentArrayQueue<>(maxInFlight);
    freeUpdates = new PendingUpdate[maxInFlight];
    Arrays.setAll(freeUpdates, _ -> new SessionUpdate());
    freeCount = maxInFlight;
  }

  @Override
  public <A> boolean trySubmit(
      Processor<A, ?> processor, long routingKey, Value<A> arguments, long correlationId) {
    if (!hasCapacity()) {
      return false;
    }
    freeUpdates[freeCount - 1].setCall(processor, routingKey, arguments, correlationId);
    return submitTopUpdate();
  }

  @Override
  public boolean tryPut(long routingKey, Row<?> row, long correlationId) {
    agent.requireDeclared(row);
    if (!hasCapacity()) {
      return false;
    }
    freeUpdates[freeCount - 1].setWrite(routingKey, row, correlationId, encoder);
    return submitTopUpdate();
  }

  @Override
  public int poll(CompletionHandler handler) {
    int count = 0;
    for (int limit = getInFlightCount(); count < limit; count++) {
      if (completedBatch.isEmpty()) {
        if (completions.drain(batchAdder, UpdateBatch.CAPACITY) == 0) {
          break;
        }
        completedBatch.prefetch();
      }
      PendingUpdate update = completedBatch.remove();
      try {
        handler.onCompletion(update);
      } finally {
        freeUpdates[freeCount++] = update;
      }
    }
    return count;
  }

  @Override
  public int getInFlightCount() {
    return freeUpdates.length - freeCount;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private boolean hasCapacity() {
    GuardedThread.checkCallingThread();
    if (isClosed) {
      throw new IllegalStateException("the update session is closed");
    }
    return freeCount > 0;
  }

  private boolean submitTopUpdate() {
    boolean isSubmitted = agent.trySubmit(freeUpdates[freeCount - 1]);
    if (isSubmitted) {
      freeCount--;
    }
    return isSubmitted;
  }
}
