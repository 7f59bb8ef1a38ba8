package io.stategrid.scenario.worker;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.Update;
import java.util.Arrays;

/** Submits updates through one session, and records each in the history. Does not allocate. */
final class UpdateSubmitter {
  /** The state of this many completions is loaded together, so that its cache misses overlap. */
  private static final int MAX_POLLED_COUNT = 16;

  private final UpdateSession session;
  private final int maxInFlight;
  private final HistoryRecorder history;
  private final DataSet dataSet;
  private final Processor<FillArguments, RiskResult> fillProcessor;
  private final Value<MarkArguments> mark = MarkArguments.SCHEMA.newValue();
  private final Value<FillArguments> fill = FillArguments.SCHEMA.newValue();
  private final Value<AmountArguments> amount = AmountArguments.SCHEMA.newValue();

  /**
   * The updates in flight and their scheduled times, by the history's slot, which is reused first.
   */
  private final Update[] updates;

  private final long[] scheduledTimesNs;

  @SuppressWarnings("UnusedVariable") // The JIT compiler removes a load whose value is not stored.
  private long loadedSum;

  /** Receives the end of an update, which is already in the history. */
  interface Listener {
    void onUpdateEnded(Update update, long scheduledNs, Outcome outcome);
  }

  UpdateSubmitter(
      UpdateSession session,
      int maxInFlight,
      HistoryRecorder history,
      DataSet dataSet,
      RiskModel model) {
    this.session = session;
    this.maxInFlight = maxInFlight;
    this.history = history;
    this.dataSet = dataSet;
    fillProcessor = model.getFillProcessor();
    scheduledTimesNs = new long[maxInFlight];
    updates = new Update[maxInFlight];
    Arrays.setAll(updates, _ -> new Update());
  }

  static boolean isAcknowledged(Outcome outcome) {
    return outcome == Outcome.APPLIED || outcome == Outcome.REJECTED;
  }

  /** Returns false for back pressure. {@code update} is copied. */
  boolean trySubmit(Update update, long scheduledNs) {
    if (session.getInFlightCount() >= maxInFlight) {
      return false;
    }
    int slot =
        history.beginUpdate(
            update.getKind(),
            update.getBook(),
            update.getPosition(),
            update.getArgument(),
            update.getExecutionId());
    if (!submitToSession(update, slot)) {
      history.cancelUpdate(slot);
      return false;
    }
    updates[slot].copyFrom(update);
    scheduledTimesNs[slot] = scheduledNs;
    return true;
  }

  /** Returns a task that passes the waiting completions to {@code listener} each time it runs. */
  Runnable createPoller(Listener listener) {
    Completion[] completions = new Completion[MAX_POLLED_COUNT];
    Arrays.setAll(completions, _ -> session.newCompletion());
    int[] slots = new int[MAX_POLLED_COUNT];
    return () -> {
      int remainingCount = session.getInFlightCount();
      int count;
      do {
        count = pollCompletions(completions, slots);
        remainingCount -= count;
        if (count > 0) {
          completeUpdates(completions, slots, count, listener);
        }
      } while (count == MAX_POLLED_COUNT && remainingCount > 0);
    };
  }

  /** Returns the number of completions. */
  private int pollCompletions(Completion[] completions, int[] slots) {
    int count = 0;
    while (count < completions.length && session.poll(completions[count])) {
      slots[count] = (int) completions[count].getCorrelationId();
      count++;
    }
    return count;
  }

  private void completeUpdates(
      Completion[] completions, int[] slots, int count, Listener listener) {
    history.beginCompletions(slots, count);
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += updates[slots[index]].getBook() + scheduledTimesNs[slots[index]];
    }
    loadedSum = sum;
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      Outcome outcome = history.completePolledUpdate(slot, completions[index]);
      listener.onUpdateEnded(updates[slot], scheduledTimesNs[slot], outcome);
    }
  }

  int getInFlightCount() {
    return session.getInFlightCount();
  }

  private boolean submitToSession(Update update, int slot) {
    int book = update.getBook();
    return switch (update.getKind()) {
      case MARK -> {
        mark.setLong(MarkArguments.INSTRUMENT, dataSet.getInstrument(book, update.getPosition()));
        mark.setLong(MarkArguments.PRICE, update.getArgument());
        yield session.trySubmit(RiskModel.MARK, book, mark, slot);
      }
      case FILL -> {
        fill.setLong(FillArguments.INSTRUMENT, dataSet.getInstrument(book, update.getPosition()));
        fill.setLong(FillArguments.QUANTITY, update.getArgument());
        fill.setLong(FillArguments.EXECUTION_ID, update.getExecutionId());
        yield session.trySubmit(fillProcessor, book, fill, slot);
      }
      case RESERVE -> {
        amount.setLong(AmountArguments.AMOUNT, update.getArgument());
        yield session.trySubmit(RiskModel.RESERVE_FROM_COUNTER, book, amount, slot);
      }
    };
  }
}
