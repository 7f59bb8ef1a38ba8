package io.stategrid.internal.node;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.internal.caller.PendingUpdate;
import io.stategrid.internal.caller.UpdateAgent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Creates the updates of the convenient API, each of which has a future. */
public final class FutureUpdates {

  /** An update for one submission. Its arguments have been copied. */
  public final class Update<R> extends PendingUpdate implements Supplier<UpdateResult<R>> {
    private final @Nullable Schema<R> resultSchema;
    private final CompletableFuture<Supplier<UpdateResult<R>>> answer = new CompletableFuture<>();

    /** Set by the agent when it takes the update, or by a caller that withdraws it first. */
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    private Runnable onDelivery = () -> {};

    private Update(@Nullable Schema<R> resultSchema) {
      this.resultSchema = resultSchema;
    }

    /**
     * Queues the update, unless the queue is full. The agent runs {@code onDelivery} when it is
     * done with it, also after {@link #abort}.
     */
    public boolean trySubmit(Runnable onDelivery) {
      this.onDelivery = onDelivery;
      return agent.trySubmit(this);
    }

    /** Returns a future of the undecoded result. The agent thread completes it. */
    public CompletableFuture<Supplier<UpdateResult<R>>> getAnswer() {
      return answer;
    }

    boolean isRefusedForOverload() {
      return agent.isRefusedForOverload(this);
    }

    /** Ends the update without the agent. It is withdrawn if the agent has not taken it yet. */
    void abort(String error) {
      if (!answer.isDone()) {
        Outcome outcome = isClaimed.getAndSet(true) ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
        answer.complete(() -> new UpdateResult<>(outcome, null, 0, error));
      }
    }

    /** Decodes the result that the agent has delivered. */
    @Override
    public UpdateResult<R> get() {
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

    @Override
    protected boolean tryTake() {
      return !isClaimed.getAndSet(true);
    }

    @Override
    protected void deliver() {
      onDelivery.run();
      trimPayload(); // This object stays reachable until the future's callbacks have returned.
      answer.complete(this);
    }
  }

  private final UpdateAgent agent;

  public FutureUpdates(UpdateAgent agent) {
    this.agent = agent;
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
}
