package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * An order that was accepted from an allowance, and is stored afterwards without a check.
 *
 * @param chargedAmount what it took from the allowance
 * @param bookSequence the book's update counter that its check has read
 * @param timeMs the wall time of its check, on the clock of the book's owner
 */
record OrderRecord(
    OrderArguments order,
    long chargedAmount,
    long bookSequence,
    DecisionRows.Observation seen,
    long timeMs) {
  /** The encoded length without the id. */
  static final int FIXED_LENGTH = 10 * Long.BYTES + Integer.BYTES;

  /**
   * With the longest ids, the rows of this many listed orders fit {@code Limits.MAX_UPDATE_LENGTH}.
   */
  static final int MAX_BATCH_SIZE = 24;

  private static final int ORDER_ROWS_LENGTH = 840;

  /** The position and the log pages of {@link TradeTimes#recordLateGrant}. */
  private static final int LATE_FILL_ROWS_LENGTH = 700;

  private static final int INSTRUMENT_ROWS_LENGTH = 400;
  private static final int SHARED_LEVELS_LENGTH = 5 * PriceLevels.CHUNK_LENGTH;

  /** Leaves room for the suffix of a duplicate. */
  static final int MAX_ID_LENGTH = 200;

  /** Describes an order that a venue lists. */
  OrderRecord(OrderArguments order) {
    this(order, 0, Long.MAX_VALUE, new DecisionRows.Observation(0, 0, 0, 0), 0);
  }

  /** Returns whether the state is of no reservation, and an allowance may cover its order. */
  static boolean mayAwaitRecord(ProcessorContext context, Row<OrderState> state) {
    return !OrderRows.isOpen(state)
        && !state.getBoolean(OrderState.RESERVED)
        && BookControls.getRow(context).getLong(BookControls.ALLOWANCE_AMOUNT) > 0;
  }

  /** Stores a close that may have overtaken its record, as the negated counter of this update. */
  static void storeEarlyClose(ProcessorContext context, Row<OrderState> state) {
    BookRows.incrementSequence(context);
    state.setLong(
        OrderState.RESERVATION_TOKEN, -BookRows.getLimitRow(context).getLong(BookLimit.SEQUENCE));
  }

  static byte[] encodeRecords(List<OrderRecord> records) {
    byte[][] ids = new byte[records.size()][];
    int length = 0;
    for (int index = 0; index < ids.length; index++) {
      ids[index] = records.get(index).order.orderId().getBytes(UTF_8);
      length += FIXED_LENGTH + ids[index].length;
    }
    ByteBuffer buffer = ByteBuffer.allocate(length);
    for (int index = 0; index < records.size(); index++) {
      OrderArguments order = records.get(index).order;
      buffer.putLong(order.instrument()).putLong(order.quantity()).putLong(order.price());
      buffer.putInt(ids[index].length).put(ids[index]);
      OrderRecord record = records.get(index);
      buffer.putLong(record.chargedAmount).putLong(record.bookSequence);
      buffer.putLong(record.seen.markPrice()).putLong(record.seen.exposure());
      buffer
          .putLong(record.seen.worstNetAmount())
          .putLong(record.seen.netLimit())
          .putLong(record.timeMs);
    }
    return buffer.array();
  }

  static List<OrderRecord> decodeRecords(byte[] bytes) {
    List<OrderRecord> records = new ArrayList<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
      long instrument = buffer.getLong();
      long quantity = buffer.getLong();
      long price = buffer.getLong();
      byte[] id = new byte[buffer.getInt()];
      buffer.get(id);
      records.add(
          new OrderRecord(
              new OrderArguments(instrument, quantity, price, new String(id, UTF_8)),
              buffer.getLong(),
              buffer.getLong(),
              new DecisionRows.Observation(
                  buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong()),
              buffer.getLong()));
    }
    return records;
  }

  /**
   * Reserves the order, less the fills that have overtaken this record. If its id is another
   * order's, it is reserved under the id with a suffix, because it may be working.
   */
  void storeAcceptedOrder(ProcessorContext context, String holder, long holderId, long number) {
    OrderDecision decision =
        new OrderDecision(RiskStatus.APPLIED, RiskScope.ofBook(context.getRoutingKey()), "");
    DecisionRows.addOrder(
        context, Decision.Kind.LOCAL_ORDER, holder, order, decision, seen, timeMs);
    String orderId = order.orderId();
    Row<OrderState> state = OrderRows.getState(context, orderId);
    boolean precedesCheck =
        state.getInt(OrderState.SIDE) != 0
            && state.getLong(OrderState.FIRST_SEQUENCE) <= bookSequence;
    if (!precedesCheck && !isCompatible(state) && isUnreportedFill(state)) {
      BookRows.haltBook(context); // As if the fill had followed this record.
    }
    if (state.getBoolean(OrderState.RESERVED) || precedesCheck || !isCompatible(state)) {
      orderId += "#" + holderId + "/" + number;
      state = OrderRows.getState(context, orderId);
    }
    TradeTimes.recordLateGrant(context, state, timeMs);
    storeOrder(
        context, orderId, state, Math.abs(order.quantity()) - state.getLong(OrderState.BOOKED));
  }

  /**
   * Returns an upper bound of the length of the rows that {@link #storeAcceptedOrder} adds to an
   * update. Orders in one instrument share their rows of price levels.
   *
   * @param instruments those of the update's earlier orders, to which this adds its own
   */
  int estimateWriteLength(ProcessorContext context, String holder, Set<Long> instruments) {
    int levelsLength =
        context.getRow(OrderTotals.TABLE, order.instrument()).getInt(OrderTotals.LEVEL_COUNT)
            * PriceLevels.LEVEL_LENGTH;
    int sharedLength =
        levelsLength > SHARED_LEVELS_LENGTH
            ? PriceLevels.CHUNK_LENGTH + INSTRUMENT_ROWS_LENGTH
            : instruments.add(order.instrument()) ? levelsLength + INSTRUMENT_ROWS_LENGTH : 0;
    if (OrderRows.getState(context, order.orderId()).getLong(OrderState.EXCLUDED_QUANTITY) != 0) {
      sharedLength += LATE_FILL_ROWS_LENGTH;
    }
    return ORDER_ROWS_LENGTH + 4 * order.orderId().length() + holder.length() + sharedLength;
  }

  /** Reserves an order that the venue lists with this remaining quantity, unless it is recorded. */
  void storeListedOrder(ProcessorContext context) {
    Row<OrderState> state = OrderRows.getState(context, order.orderId());
    if (!isCompatible(state)) {
      throw new IllegalArgumentException(order + " has the id of another order");
    }
    if (!state.getBoolean(OrderState.RESERVED)) {
      storeOrder(context, order.orderId(), state, Math.absExact(order.quantity()));
    }
  }

  /** Returns whether only the trade processor has written the state. */
  private static boolean isUnreportedFill(Row<OrderState> state) {
    return !state.getBoolean(OrderState.RESERVED)
        && state.getLong(OrderState.STATEMENT_ID) == 0
        && state.getLong(OrderState.BOOKED) != 0;
  }

  private boolean isCompatible(Row<OrderState> state) {
    int side = state.getInt(OrderState.SIDE);
    return side == 0
        || (side == Long.signum(order.quantity())
            && state.getLong(OrderState.INSTRUMENT) == order.instrument());
  }

  private void storeOrder(
      ProcessorContext context, String orderId, Row<OrderState> state, long leavesQuantity) {
    // A venue's report is newer than the record, and so is a close that the check has not seen.
    if (state.getLong(OrderState.STATEMENT_ID) == 0
        && -state.getLong(OrderState.RESERVATION_TOKEN) <= bookSequence) {
      OrderRows.initializeState(
          context,
          state,
          order.instrument(),
          order.quantity() > 0,
          OrderLimits.selectPrice(order.price(), seen.markPrice()));
      OrderRows.setLimitPrice(state, order.price());
      state.setLong(OrderState.LEAVES, Math.max(0, leavesQuantity));
    }
    state.setBoolean(OrderState.RESERVED, true);
    OrderRows.saveState(context, orderId, state);
  }
}
