package io.stategrid.internal.runtime;

import io.stategrid.Outcome;
import io.stategrid.Schema;
import io.stategrid.UpdateResult;
import io.stategrid.internal.caller.PendingUpdate;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * An update of the convenient API, for one submission. It ends when the agent delivers it, or when
 * another thread aborts it.
 */
public abstract class RecordUpdate<R> extends PendingUpdate {
  private static final int NEW = 0;
  private static final int WITHDRAWN = 1;
  private static final int TAKEN = 2;
  private static final int DELIVERED = 3;

  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final AtomicIntegerFieldUpdater<RecordUpdate> STATE =
      AtomicIntegerFieldUpdater.newUpdater(RecordUpdate.class, "state");

  private final @Nullable Schema<R> resultSchema;
  private volatile int state;
  private volatile @Nullable String abortError;

  /** Creates an update whose result has {@code resultSchema}, which is null for a write. */
  protected RecordUpdate(@Nullable Schema<R> resultSchema) {
    this.resultSchema = resultSchema;
  }

  /** Called once the agent is done with this update, also after an abort. It must not block. */
  protected abstract void onDelivery();

  /** Decodes the result, after the delivery or an abort. */
  protected final UpdateResult<R> createResult() {
    int currentState = state;
    if (currentState != DELIVERED) {
      Outcome outcome = currentState == WITHDRAWN ? Outcome.NOT_APPLIED : Outcome.UNKNOWN;
      return new UpdateResult<>(outcome, null, 0, abortError);
    }
    if (resultSchema == null || !hasResult()) {
      return new UpdateResult<>(getOutcome(), null, getVersion(), getError());
    }
    try {
      return new UpdateResult<>(getOutcome(), decodeResult(resultSchema), getVersion(), null);
    } catch (RuntimeException exception) {
      String error = "the result could not be decoded: " + exception;
      return new UpdateResult<>(getOutcome(), null, getVersion(), error);
    }
  }

  /** Ends the update without the agent. It is withdrawn if the agent has not taken it yet. */
  final void abort(String error) {
    if (abortError == null) {
      abortError = error;
    }
    STATE.compareAndSet(this, NEW, WITHDRAWN);
  }

  final boolean isDelivered() {
    return state == DELIVERED;
  }

  @Override
  protected final boolean tryTake() {
    return STATE.compareAndSet(this, NEW, TAKEN);
  }

  @Override
  protected final void deliver() {
    // An abort that races with this store is also right: an untaken update is NOT_APPLIED.
    if (state != WITHDRAWN) {
      STATE.lazySet(this, DELIVERED);
    }
    onDelivery();
  }
}
