package io.stategrid.testkit.listener;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;

/**
 * A model whose rows under a routing key all follow from one count. Update {@code n} writes the
 * count, writes item {@code n}, and deletes item {@code n - ITEM_COUNT}.
 */
final class Ledger {
  record Entry(long count, String padding) {}

  record Padding(int length) {}

  static final long COUNT_KEY = 0;
  static final int ITEM_COUNT = 5;
  static final Table<Entry> ENTRIES = Table.of("entries", Entry.class);

  /** Repeats the count, so that every update also has a write that a subscription must skip. */
  static final Table<Entry> TOTALS = Table.of("totals", Entry.class);

  static final Processor<Padding, Padding> APPEND =
      Processor.of("append", 1, Padding.class, Padding.class, Ledger::appendItem);

  private Ledger() {}

  private static void appendItem(
      ProcessorContext context, Value<Padding> arguments, Value<Padding> result) {
    Row<Entry> countRow = context.getRow(ENTRIES, COUNT_KEY);
    long count = countRow.get().count() + 1;
    countRow.set(new Entry(count, ""));
    context.getRow(TOTALS, COUNT_KEY).set(countRow.get());
    context.getRow(ENTRIES, count).set(new Entry(count, "x".repeat(arguments.get().length())));
    if (count > ITEM_COUNT) {
      context.getRow(ENTRIES, count - ITEM_COUNT).delete();
    }
  }
}
