package io.stategrid.acceptance.client;

import io.stategrid.Grid;
import io.stategrid.Limits;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Rules;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The tables and entry processors that implement {@link Rules}. */
@SuppressWarnings("ArrayRecordComponent") // The grid encodes the arrays; nothing compares them.
final class Ledger {
  record Cell(long sequence, long chain, byte[] payload) {}

  record Id(long value) {}

  /** An account's state after an applied update, or the state that rejected one. */
  record Receipt(long sequence, long chain, byte[] padding) {}

  /** Pairs of operation id and version. */
  record JournalPage(byte[] entries) {}

  static final Table<Cell> CELLS = Table.of("cells", Cell.class);
  static final Table<Id> REGISTERS = Table.of("registers", Id.class);

  /** Maps each sequence number of an account to its operation id. */
  static final Table<Id> JOURNAL = Table.ofReplicasOnly("journal", Id.class);

  static final Processor<Id, Receipt> APPEND =
      Processor.of("append", 1, Id.class, Receipt.class, Ledger::appendOperation);

  private static final Processor<Id, Receipt> LOW_PRIORITY_APPEND = APPEND.withLowPriority();

  /** Returns the journal from a sequence number on, and ends all updates of the account. */
  static final Processor<Id, JournalPage> AUDIT =
      Processor.of("audit", 1, Id.class, JournalPage.class, Ledger::readJournalPage);

  /** This process's member, for the updates that call it although that is forbidden. */
  static final AtomicReference<@Nullable Grid> LOCAL_GRID = new AtomicReference<>();

  /** They include a long and a string that look alike, and the longest key. */
  private static final List<Object> ROW_KEYS = List.of(0L, 1L, Long.MIN_VALUE, "1", "€".repeat(85));

  private static final String AUDITED_KEY = "audited";
  private static final int PAGE_LENGTH = 4000;

  private Ledger() {}

  static Processor<Id, Receipt> getAppendProcessor(long operationId) {
    return Rules.isLowPriority(operationId) ? LOW_PRIORITY_APPEND : APPEND;
  }

  static Row<Cell> newCellRow(int rowIndex) {
    Object key = ROW_KEYS.get(rowIndex);
    Row<Cell> row = CELLS.newRow();
    return key instanceof Long longKey ? row.setKey(longKey) : row.setKey((String) key);
  }

  static int getRowIndex(Row<Cell> row) {
    return ROW_KEYS.indexOf(row.hasStringKey() ? row.getStringKey() : row.getLongKey());
  }

  private static Row<Cell> getCellRow(ProcessorContext context, int rowIndex) {
    Object key = ROW_KEYS.get(rowIndex);
    return key instanceof Long longKey
        ? context.getRow(CELLS, longKey)
        : context.getRow(CELLS, (String) key);
  }

  private static void appendOperation(
      ProcessorContext context, Value<Id> arguments, Value<Receipt> result) {
    long operationId = arguments.get().value();
    Cell head = getCellRow(context, 0).get();
    long sequence = head.sequence() + 1;
    long chain = Rules.computeHash(head.chain(), operationId);
    for (int rowIndex = 0; rowIndex < Rules.ROW_COUNT; rowIndex++) {
      Row<Cell> row = getCellRow(context, rowIndex);
      switch (Rules.getRowAction(operationId, rowIndex)) {
        case WRITE -> row.set(new Cell(sequence, chain, Rules.createPayload(chain, rowIndex)));
        case DELETE -> row.delete();
        case KEEP -> {}
      }
    }
    context.getRow(JOURNAL, sequence).set(new Id(operationId));
    result.set(new Receipt(sequence, chain, Rules.createPadding(chain)));
    Rules.Failure failure = Rules.getFailure(operationId);
    if (failure != Rules.Failure.NONE) {
      provokeFailure(failure, context, result);
    } else if (context.getRow(JOURNAL, AUDITED_KEY).exists()) {
      result.set(new Receipt(Event.AUDITED_SEQUENCE, 0, new byte[0]));
      context.reject();
    } else if (Rules.isRejected(operationId, head.chain())) {
      result.set(new Receipt(head.sequence(), head.chain(), Rules.createPadding(head.chain())));
      context.reject();
    }
  }

  private static void provokeFailure(
      Rules.Failure failure, ProcessorContext context, Value<Receipt> result) {
    Grid grid = LOCAL_GRID.get();
    if (failure == Rules.Failure.OVERSIZED_RESULT) {
      result.set(new Receipt(0, 0, new byte[Limits.MAX_RESULT_LENGTH]));
    } else if (failure == Rules.Failure.OVERSIZED_WRITES) {
      for (int rowIndex = 0; rowIndex < Rules.ROW_COUNT; rowIndex++) {
        getCellRow(context, rowIndex).set(new Cell(0, 0, new byte[Limits.MAX_UPDATE_LENGTH / 4]));
      }
    } else if (failure == Rules.Failure.GRID_CALL && grid != null) {
      grid.update(APPEND, context.getRoutingKey(), new Id(0));
    } else {
      throw new IllegalStateException("failure=" + failure + " is part of the workload");
    }
  }

  private static void readJournalPage(
      ProcessorContext context, Value<Id> arguments, Value<JournalPage> result) {
    context.getRow(JOURNAL, AUDITED_KEY).set(new Id(0));
    ByteBuffer page = ByteBuffer.allocate(PAGE_LENGTH);
    for (long sequence = arguments.get().value(); page.hasRemaining(); sequence++) {
      Row<Id> row = context.getRow(JOURNAL, sequence);
      if (!row.exists()) {
        break;
      }
      page.putLong(row.get().value()).putLong(row.getVersion());
    }
    result.set(new JournalPage(Arrays.copyOf(page.array(), page.position())));
  }
}
