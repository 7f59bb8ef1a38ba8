package io.stategrid.internal.node;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.UpdateResult;
import io.stategrid.internal.caller.PendingUpdate;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.schema.RecordBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.IntConsumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Creates the updates of the convenient API, which takes and returns records. */
public final class FutureUpdates {
  private static final int NEW = 0;
  private static final int WITHDRAWN = 1;
  private static final int TAKEN = 2;
  private static final int DELIVERED = 3;

  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final AtomicIntegerFieldUpdater<Update> STATE =
      AtomicIntegerFieldUpdater.newUpdater(Update.class, "state");

  /**
   * What the agent does once it is done with an update, also after an abort. Neither may block.
   *
   * @param capacityReleaser takes the update's {@link PendingUpdate#getPayloadCapacity} as
   *     submitted
   * @param executor takes the update's completion task
   */
  public record Delivery(IntConsumer capacityReleaser, Executor executor) {}

  /**
   * An update for one submission, whose arguments have been copied. It ends when the agent delivers
   * it, or when another thread aborts it.
   */
  public final class Update<R> extends PendingUpdate {
    private final @Nullable Schema<R> resultSchema;
    volatile int state;
    private volatile @Nullable String abortError;
    private @Nullable Delivery delivery;
    private @Nullable Runnable completionTask;
    private int submittedCapacity;

    private Update(@Nullable Schema<R> resultSchema) {
      this.resultSchema = resultSchema;
    }

    /** Queues the update, unless the queue is full. */
    public boolean trySubmit(Delivery delivery, Runnable completionTask) {
      this.delivery = delivery;
      this.completionTask = completionTask;
      submittedCapacity = getPayloadCapacity();
      return agent.trySubmit(this);
    }

    /** Decodes the result, after the delivery or an abort. */
    public UpdateResult<R> createResult() {
      int currentState = state;
      if (currentState != DELIVERED) {
        Outcome outcome = currentState == WITHDRAWN ? Outcome.NOT_APPLIED : Outcome.UNKNOWN;
        return new UpdateResult<>(outcome, null, 0, abortError);
      }
      if (resultSchema == null || !hasResult()) {
        return new UpdateResult<>(getOutcome(), null, getVersion(), getError());
      }
      try {
        RecordBuffer<R> buffer = RecordBuffer.acquire(resultSchema);
        copyResultTo(buffer.getValue());
        R result = buffer.decodeRecord();
        buffer.release();
        return new UpdateResult<>(getOutcome(), result, getVersion(), null);
      } catch (RuntimeException exception) {
        String error = "the result could not be decoded: " + exception;
        return new UpdateResult<>(getOutcome(), null, getVersion(), error);
      }
    }

    boolean isRefusedForOverload() {
      return agent.isRefusedForOverload(this);
    }

    /** Ends the update without the agent. It is withdrawn if the agent has not taken it yet. */
    void abort(String error) {
      if (abortError == null) {
        abortError = error;
      }
      STATE.compareAndSet(this, NEW, WITHDRAWN);
    }

    @Override
    protected boolean tryTake() {
      return STATE.compareAndSet(this, NEW, TAKEN);
    }

    @Override
    protected void deliver() {
      Objects.requireNonNull(delivery).capacityReleaser().accept(submittedCapacity);
      trimPayload(); // This object stays reachable until a callback thread has decoded it.
      // An abort that races with this store is also right: an untaken update is NOT_APPLIED.
      if (state != WITHDRAWN) {
        STATE.lazySet(this, DELIVERED);
      }
      delivery.executor().execute(Objects.requireNonNull(completionTask));
    }
  }

  private final UpdateAgent agent;

  public FutureUpdates(UpdateAgent agent) {
    this.agent = agent;
  }

  public <A, R> Update<R> createCall(Processor<A, R> processor, long routingKey, A arguments) {
    RecordBuffer<A> buffer = RecordBuffer.acquire(processor.getArgumentSchema());
    Update<R> update = new Update<>(processor.getResultSchema());
    update.setCall(processor, routingKey, buffer.encodeRecord(arguments), 0);
    buffer.release();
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
}
