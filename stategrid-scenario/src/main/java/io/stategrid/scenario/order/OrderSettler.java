package io.stategrid.scenario.order;

import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.TradeArguments;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.UpdateKind;
import io.stategrid.scenario.order.VenueJournal.Field;
import io.stategrid.scenario.order.VenueJournal.State;
import io.stategrid.scenario.workload.DataSet;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Books the fills of ended orders and closes the others, until each is acknowledged. It is a caller
 * of the history, so the replay of positions and exposures includes these fills.
 */
final class OrderSettler {
  /** {@code slot} is that of a fill in the history. */
  private record Settlement(VenueJournal journal, int index, int slot) {}

  private static final int MAX_IN_FLIGHT = 8192;
  private static final int NO_SLOT = -1;

  private final DataSet dataSet;
  private final HistoryRecorder history;
  private final Processor<TradeArguments, RiskResult> tradeProcessor;
  private final UpdateSession session;
  private final Completion completion;
  private final Value<TradeArguments> trade = TradeArguments.SCHEMA.newValue();
  private final Value<IdArguments> close = IdArguments.SCHEMA.newValue();
  private final ArrayDeque<Settlement> waiting = new ArrayDeque<>();
  private final Long2ObjectHashMap<Settlement> inFlight = new Long2ObjectHashMap<>();
  private long nextCorrelationId;

  OrderSettler(Grid grid, RiskModel model, DataSet dataSet, HistoryRecorder history) {
    this.dataSet = dataSet;
    this.history = history;
    tradeProcessor = model.getTradeProcessor();
    session = grid.openSession(MAX_IN_FLIGHT);
    completion = session.newCompletion();
  }

  void addOrder(VenueJournal journal, int index) {
    waiting.add(new Settlement(journal, index, NO_SLOT));
  }

  boolean isIdle() {
    return waiting.isEmpty() && inFlight.isEmpty();
  }

  /** Takes the completions, and submits what the session accepts. */
  void pollSession() {
    while (session.poll(completion)) {
      Settlement ended = Objects.requireNonNull(inFlight.remove(completion.getCorrelationId()));
      if (ended.slot() != NO_SLOT) {
        history.completeUpdate(ended.slot(), completion);
      }
      if (completion.hasResult()) {
        ended.journal().markSettled(ended.index());
      } else {
        addOrder(ended.journal(), ended.index());
      }
    }
    while (!waiting.isEmpty() && trySubmit(waiting.getFirst())) {
      waiting.removeFirst();
    }
  }

  private boolean trySubmit(Settlement next) {
    VenueJournal journal = next.journal();
    int index = next.index();
    int position = (int) journal.getField(index, Field.POSITION);
    int book = dataSet.getBook(position);
    String orderId = journal.formatOrderId(index);
    int slot = NO_SLOT;
    if (journal.getState(index) == State.FILLED) {
      long quantity = journal.getField(index, Field.QUANTITY);
      long price = journal.getField(index, Field.PRICE);
      trade.set(
          new TradeArguments(
              dataSet.getInstrument(book, position), quantity, price, orderId, orderId));
      slot =
          history.beginUpdate(
              UpdateKind.FILL, book, position, quantity, journal.computeExecutionId(index));
      if (!session.trySubmit(tradeProcessor, book, trade, nextCorrelationId)) {
        history.cancelUpdate(slot);
        return false;
      }
    } else {
      close.setString(IdArguments.ID, orderId);
      if (!session.trySubmit(RiskModel.CLOSE_ORDER, book, close, nextCorrelationId)) {
        return false;
      }
    }
    inFlight.put(nextCorrelationId++, new Settlement(journal, index, slot));
    return true;
  }
}
