package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * A book's unspecified halt, while its only causes are trades that contradict their orders. Each
 * may be a spread's first leg, which a further trade with its execution id proves.
 *
 * @param executionIds those of the trades, separated by {@link #SEPARATOR}
 */
record LegHalt(String executionIds) {
  static final Table<LegHalt> TABLE = Table.ofReplicasOnly("risk.leg_halts", LegHalt.class);

  private static final long KEY = 0;
  private static final String SEPARATOR = "\0";

  /** Keeps the row within {@code Limits.MAX_VALUE_LENGTH}. A halt with more ids is permanent. */
  private static final int MAX_LENGTH = 4096;

  /** Halts the book. The caller writes the sequence. */
  static void addTrade(ProcessorContext context, String executionId) {
    Row<LegHalt> row = context.getRow(TABLE, KEY);
    String ids = row.exists() ? row.get().executionIds + SEPARATOR + executionId : executionId;
    boolean hasOtherCause = !row.exists() && HaltProcessor.hasUnspecifiedHalt(context);
    BookRows.haltBook(context);
    if (!hasOtherCause && ids.length() <= MAX_LENGTH) {
      row.set(new LegHalt(ids));
    }
  }

  /** Resumes the book if that was the last cause, and returns whether it did. */
  static boolean removeTrade(ProcessorContext context, String executionId) {
    Row<LegHalt> row = context.getRow(TABLE, KEY);
    List<String> ids = new ArrayList<>(List.of(row.get().executionIds.split(SEPARATOR, -1)));
    if (!row.exists() || !ids.remove(executionId)) {
      return false;
    }
    if (ids.isEmpty()) {
      HaltProcessor.setBookHalted(context, false);
    } else {
      row.set(new LegHalt(String.join(SEPARATOR, ids)));
    }
    return ids.isEmpty();
  }

  /** Follows any other change of the unspecified halt, which no trade may undo. */
  static void deleteRow(ProcessorContext context) {
    Row<LegHalt> row = context.getRow(TABLE, KEY);
    if (row.exists()) {
      row.delete();
    }
  }
}
