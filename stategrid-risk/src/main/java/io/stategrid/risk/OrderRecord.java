package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An order that was accepted from an allowance, and is stored afterwards without a check.
 *
 * @param chargedAmount what it took from the allowance
 * @param bookSequence the {@link BookLimit#sequence} that its check has read
 */
record OrderRecord(OrderArguments order, long chargedAmount, long bookSequence) {
  /** With the longest ids, their rows fit {@code Limits.MAX_UPDATE_LENGTH}. */
  static final int MAX_BATCH_SIZE = 24;

  /** Leaves room for the suffix of a duplicate. */
  static final int MAX_ID_LENGTH = 200;

  /** Describes an order that a venue lists. */
  OrderRecord(OrderArguments order) {
    this(order, 0, Long.MAX_VALUE);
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
    List<byte[]> ids =
        records.stream().map(record -> record.order.orderId().getBytes(UTF_8)).toList();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            ids.stream().mapToInt(id -> 5 * Long.BYTES + Integer.BYTES + id.length).sum());
    for (int index = 0; index < records.size(); index++) {
      OrderArguments order = records.get(index).order;
      buffer.putLong(order.instrument()).putLong(order.quantity()).putLong(order.price());
      buffer.putInt(ids.get(index).length).put(ids.get(index));
      buffer.putLong(records.get(index).chargedAmount).putLong(records.get(index).bookSequence);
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
              buffer.getLong()));
    }
    return records;
  }

  /**
   * Reserves the order, less the fills that have overtaken this record. If its id is another
   * order's, it is reserved under the id with {@code suffix}, because it may be working.
   */
  void storeAcceptedOrder(ProcessorContext context, String suffix) {
    String orderId = order.orderId();
    Row<OrderState> state = OrderRows.getState(context, orderId);
    if (state.getBoolean(OrderState.RESERVED) || !isCompatible(state)) {
      orderId += suffix;
      state = OrderRows.getState(context, orderId);
    }
    storeOrder(
        context, orderId, state, Math.abs(order.quantity()) - state.getLong(OrderState.BOOKED));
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
          context, state, order.instrument(), order.quantity() > 0, order.price());
      state.setLong(OrderState.LEAVES, Math.max(0, leavesQuantity));
    }
    state.setBoolean(OrderState.RESERVED, true);
    OrderRows.saveState(context, orderId, state);
  }
}
