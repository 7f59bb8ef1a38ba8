package io.stategrid.risk;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * The positions that trades have opened in instruments that have never had a mark, and whose value
 * is therefore unknown. The mark of an id without a name may include a multiplier that a trade's
 * price lacks. A named instrument has its own, so any price values it.
 */
final class UnmarkedPositions {
  /** The row key is the instrument. */
  record Entry(boolean unmarked) {}

  static final Table<Entry> TABLE = Table.ofReplicasOnly("risk.unmarked_positions", Entry.class);

  /** Counts a position of an earlier release, if it is still unmarked. */
  static final Processor<InstrumentArguments, ChangeResult> COUNT_STORED =
      Processor.of(
              "risk.count_unmarked_position",
              1,
              InstrumentArguments.class,
              ChangeResult.class,
              (context, arguments, result) -> {
                Row<Position> position =
                    context.getRow(Position.TABLE, arguments.get().instrument());
                // Release 0.3 let a trade replace a real mark, and stored the time of that.
                boolean mayHaveHadMark =
                    position.getInt(Position.MARK_WRITE_SECONDS) != 0
                        && BookUpgrade.isUpgraded(context);
                followPosition(context, position, isUnmarked(position) && !mayHaveHadMark);
                result.set(new ChangeResult(RiskStatus.APPLIED));
              })
          .withoutMemoryLimit();

  private UnmarkedPositions() {}

  /** Applies {@link MarkClock#isUnmarked}. It allocates nothing for a position with a mark. */
  static boolean isUnmarked(Row<Position> position) {
    return lacksMark(position) && MarkClock.isUnmarked(position.getLongKey(), position.get());
  }

  /** Returns whether no tick or import has priced the position. It looks up no row. */
  static boolean lacksMark(Row<Position> position) {
    return position.getLong(Position.MARK_PRICE) == 0
        || position.getLong(Position.MARK_SEQUENCE) != 0;
  }

  /**
   * Follows a change of a position that has lacked a mark.
   *
   * @param isPricedByTrade whether a trade has just had to price it. The price 0 of a tick or an
   *     import may mean a worthless position.
   */
  static void followPosition(
      ProcessorContext context, Row<Position> position, boolean isPricedByTrade) {
    long instrument = position.getLongKey();
    boolean isUnknown =
        position.getLong(Position.QUANTITY) != 0
            && lacksMark(position)
            && (!Firm.isNamed(instrument) || position.getLong(Position.MARK_PRICE) == 0);
    Row<Entry> entry = context.getRow(TABLE, instrument);
    if (isUnknown == entry.exists() || (isUnknown && !isPricedByTrade)) {
      return;
    }
    if (isUnknown) {
      entry.set(new Entry(true));
    } else {
      entry.delete();
    }
    OpenAmounts.addValue(
        BookControls.getOrCreateRow(context), BookControls.UNMARKED_COUNT, isUnknown ? 1 : -1);
  }

  static boolean hasPositions(Row<BookControls> controls) {
    return controls.getLong(BookControls.UNMARKED_COUNT) != 0;
  }

  /** Returns the lowest of their instruments. */
  static long findInstrument(ProcessorContext context) {
    long[] instrument = {Long.MAX_VALUE};
    context.forEachRow(TABLE, entry -> instrument[0] = Math.min(instrument[0], entry.getLongKey()));
    return instrument[0];
  }
}
