package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * The instruments whose orders have traded legs in a book. An order in one that declares no legs
 * can move the exposure either way, so it must fit the net limits on both sides.
 */
final class SpreadInstruments {
  /** The row key is the instrument. */
  record Entry(boolean isSpread) {}

  static final Table<Entry> TABLE = Table.ofReplicasOnly("risk.spread_instruments", Entry.class);

  private SpreadInstruments() {}

  /** Follows an execution of {@code order} in {@code legInstrument}. */
  static void recordLeg(ProcessorContext context, Row<OrderState> order, long legInstrument) {
    long instrument = order.getLong(OrderState.INSTRUMENT);
    if (instrument != legInstrument && !isSpread(context, instrument)) {
      context.getRow(TABLE, instrument).set(new Entry(true));
    }
  }

  static boolean isSpread(ProcessorContext context, long instrument) {
    return context.getRow(TABLE, instrument).exists();
  }
}
