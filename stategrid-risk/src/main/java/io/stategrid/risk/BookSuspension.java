package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The sessions that have {@linkplain RiskModel#SET_SUSPENDED suspended} a book. The row key is
 * {@link #KEY}. While the row exists, it counts as one in {@link BookLimit#unreconciledOrderCount}.
 *
 * @param sessionNames one name on each line
 */
public record BookSuspension(String sessionNames) {
  public static final Table<BookSuspension> TABLE =
      Table.ofReplicasOnly("risk.suspensions", BookSuspension.class);

  /** The row key. */
  public static final long KEY = 0;

  /** Returns the lines of {@link #sessionNames}. */
  public List<String> listSessions() {
    return sessionNames.lines().toList();
  }

  static void setSuspended(
      ProcessorContext context, Value<SuspensionArguments> arguments, Value<RiskResult> result) {
    SuspensionArguments change = arguments.get();
    String name = change.sessionName();
    if (!name.lines().toList().equals(List.of(name))) {
      throw new IllegalArgumentException(
          "sessionName=" + name + " must be one line that is not empty");
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (!limit.exists()) {
      BookRows.finishLimitUpdate(context, RiskStatus.UNKNOWN_BOOK, limit, result);
      return;
    }
    Row<BookSuspension> row = context.getRow(TABLE, KEY);
    int orderCount = limit.getInt(BookLimit.UNRECONCILED_ORDER_COUNT) - (row.exists() ? 1 : 0);
    Set<String> names = new TreeSet<>(row.exists() ? row.get().listSessions() : List.of());
    if (change.suspended()) {
      names.add(name);
    } else {
      names.remove(name);
    }
    if (names.isEmpty()) {
      row.delete();
    } else {
      row.set(new BookSuspension(String.join("\n", names)));
    }
    limit.setInt(BookLimit.UNRECONCILED_ORDER_COUNT, orderCount + (names.isEmpty() ? 0 : 1));
    BookRows.finishLimitUpdate(context, RiskStatus.APPLIED, limit, result);
  }
}
