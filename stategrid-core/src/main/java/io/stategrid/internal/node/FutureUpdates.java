package io.stategrid.internal.node;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.caller.PendingUpdate;
import io.stategrid.internal.caller.UpdateAgent;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Submits the updates of the convenient API: blocking ones, and those that return a future. */
public final class FutureUpdates {
  /** Above this, a submission waits. It leaves room in the agent's queue for sessions. */
  private static final int MAX_IN_FLIGHT = 16_384;

  private static final long QUEUE_RETRY_NS = 100_000;

  /** An update that is ready for one call of {@link #run} or {@link #start}. */
  public final class Update<R> extends PendingUpdate {
    private final @Nullable Schema<R> resultSchema;
    private Runnable onDelivery = () -> {};

    private Update(@Nullable Schema<R> resultSchema) {
      this.resultSchema = resultSchema;
    }

    /** Submits the update and waits. The agent wakes this thread directly. */
    UpdateResult<R> run() {
      CompletableFuture<Update<R>> delivery = new CompletableFuture<>();
      submit(() -> delivery.complete(this));
      return delivery.join().decodeResult();
    }

    public CompletableFuture<UpdateResult<R>> start() {
      CompletableFuture<UpdateResult<R>> future = new CompletableFuture<>();
      submit(() -> executor.execute(() -> future.complete(decodeResult())));
      return future;
    }

    @Override
    protected void deliver() {
      permits.release();
      onDelivery.run();
    }

    private void submit(Runnable deliveryHandler) {
      GuardedThread.checkCallingThread();
      onDelivery = deliveryHandler;
      if (!acquirePermit()) {
        setFailure(
            Outcome.NOT_APPLIED,
            MAX_IN_FLIGHT + " updates stayed in flight until an interrupt or update_timeout");
        onDelivery.run();
        return;
      }
      while (!agent.trySubmit(this)) {
        LockSupport.parkNanos(QUEUE_RETRY_NS); // The agent empties its queue in each duty cycle.
      }
    }

    private UpdateResult<R> decodeResult() {
      if (resultSchema == null || !hasResult()) {
        return new UpdateResult<>(getOutcome(), null, getVersion(), getError());
      }
      try {
        Value<R> result = resultSchema.newValue();
        copyResultTo(result);
        return new UpdateResult<>(getOutcome(), result.get(), getVersion(), null);
      } catch (RuntimeException exception) {
        String error = "the result could not be decoded: " + exception;
        return new UpdateResult<>(getOutcome(), null, getVersion(), error);
      }
    }
  }

  private final UpdateAgent agent;
  private final Executor executor;
  private final long timeoutNs;
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT);

  public FutureUpdates(UpdateAgent agent, Executor executor, Duration timeout) {
    this.agent = agent;
    this.executor = executor;
    this.timeoutNs = timeout.toNanos();
  }

  public <A, R> Update<R> createCall(Processor<A, R> processor, long routingKey, A arguments) {
    Value<A> value = processor.getArgumentSchema().newValue();
    value.set(arguments);
    Update<R> update = new Update<>(processor.getResultSchema());
    update.setCall(processor, routingKey, value, 0);
    return update;
  }

  <T> Update<Void> createPut(long routingKey, Row<T> row, T value) {
    row.set(value);
    return createWrite(routingKey, row);
  }

  /** Creates a write of {@code row}, which is a delete if the row does not exist. */
  public Update<Void> createWrite(long routingKey, Row<?> row) {
    agent.requireDeclared(row);
    Update<Void> update = new Update<>(null);
    update.setWrite(routingKey, row, 0, new UnsafeBuffer());
    return update;
  }

  private boolean acquirePermit() {
    try {
      return permits.tryAcquire() || permits.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
