package io.stategrid.blackbox;

import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Table;
import io.stategrid.Value;

/** Each routing key is an append-only log of operation ids, whose head has their chained hash. */
final class LogModel {
  /** The length of {@code padding} changes, so that the store moves the row. */
  record Head(long count, long hash, String padding) {}

  record Item(long value) {}

  record Request(long operationId, String padding) {}

  static final int KEY_COUNT = 16;
  static final Table<Head> HEADS = Table.of("heads", Head.class);

  /** Equals {@link #HEADS}. A subscription disables conflation, so listeners use this table. */
  static final Table<Head> MIRRORS = Table.of("mirrors", Head.class);

  static final Table<Item> LOG = Table.of("log", Item.class);

  /** The newest rows of {@link #LOG}, so that each update also inserts and deletes a row. */
  static final Table<Item> WINDOW = Table.of("window", Item.class);

  static final Processor<Request, Item> APPEND =
      Processor.of("append", 1, Request.class, Item.class, LogModel::appendItem);
  static final Processor<Request, Item> LOW_PRIORITY_APPEND =
      Processor.of("append_low_priority", 1, Request.class, Item.class, LogModel::appendItem)
          .withLowPriority();

  private LogModel() {}

  static GridConfig.Builder registerWith(GridConfig.Builder builder) {
    return builder
        .addTable(HEADS)
        .addTable(MIRRORS)
        .addTable(LOG)
        .addTable(WINDOW)
        .addProcessor(APPEND)
        .addProcessor(LOW_PRIORITY_APPEND);
  }

  private static void appendItem(
      ProcessorContext context, Value<Request> arguments, Value<Item> result) {
    Item item = new Item(arguments.get().operationId());
    Head previous = context.getRow(HEADS, 0).get();
    long count = previous.count() + 1;
    long hash = LogChecker.extendHash(previous.hash(), item.value());
    Head head = new Head(count, hash, "x".repeat((int) (count / 5 % 7 * 13)));
    context.getRow(HEADS, 0).set(head);
    context.getRow(MIRRORS, 0).set(head);
    context.getRow(LOG, count).set(item);
    context.getRow(WINDOW, count).set(item);
    context.getRow(WINDOW, count - LogChecker.WINDOW_SIZE).delete();
    result.set(new Item(count));
    if (LogChecker.mustReject(item.value())) {
      context.reject();
    }
  }
}
