package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Table;
import io.stategrid.Value;
import java.util.List;

/**
 * The suspended sources of a book; see {@link Reconciler}. The row key is {@link #KEY}. While the
 * row exists, it counts as one in {@link BookLimit#unreconciledOrderCount}.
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
    BookSources.setSuspended(context, change.sessionName(), change.suspended());
    BookRows.writeResult(
        RiskStatus.APPLIED,
        BookRows.getExposureRow(context),
        BookRows.getLimitRow(context),
        result);
  }
}
