package io.stategrid.risk;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions that trades have opened in instruments that have never had a mark, and whose value
 * is therefore unknown. The mark of an id without a name may include a multiplier that a trade's
 * price lacks. A named instrument has its own, so any price values it.
 */
final class UnmarkedPositions {
  /** The row key is the instrument, or {@link #COUNTED_KEY}. */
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
                followPosition(context, position, isStoredUnmarked(context, position));
                result.set(new ChangeResult(RiskStatus.APPLIED));
              })
          .withoutMemoryLimit();

  /** The row exists once {@link #countStoredPositions} has counted all of its book's positions. */
  private static final String COUNTED_KEY = "counted";

  /** Keeps an update well within Limits.MAX_UPDATE_LENGTH. */
  private static final int MAX_COUNTED_COUNT = 128;

  private UnmarkedPositions() {}

  /**
   * Counts the positions of an earlier release before a reservation, unless the {@link
   * ClusterUpgrade} has. A member that copies no positions can call before that.
   */
  static void countStoredPositions(ProcessorContext context) {
    if (ClusterUpgrade.isComplete(context) || context.getRow(TABLE, COUNTED_KEY).exists()) {
      return;
    }
    List<Row<Position>> positions = new ArrayList<>();
    context.forEachRow(
        Position.TABLE,
        position -> {
          if (positions.size() < MAX_COUNTED_COUNT && isStoredUnmarked(context, position)) {
            positions.add(position);
          }
        });
    positions.forEach(position -> followPosition(context, position, true));
    if (positions.size() < MAX_COUNTED_COUNT) {
      context.getRow(TABLE, COUNTED_KEY).set(new Entry(false));
    }
  }

  private static boolean isStoredUnmarked(ProcessorContext context, Row<Position> position) {
    // Release 0.3 let a trade replace a real mark, and stored the time of that.
    return isUnmarked(position)
        && !(position.getInt(Position.MARK_WRITE_SECONDS) != 0 && BookUpgrade.isUpgraded(context));
  }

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
    context.forEachRow(
        TABLE,
        entry -> {
          if (!entry.hasStringKey()) {
            instrument[0] = Math.min(instrument[0], entry.getLongKey());
          }
        });
    return instrument[0];
  }
}
