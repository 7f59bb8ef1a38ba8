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
 */
record OrderRecord(OrderArguments order, long chargedAmount) {
  /** With the longest ids, their rows fit {@code Limits.MAX_UPDATE_LENGTH}. */
  static final int MAX_BATCH_SIZE = 24;

  /** Leaves room for the suffix of a duplicate. */
  static final int MAX_ID_LENGTH = 200;

  /** The {@link OrderState#reservationToken} of an order that was closed before its record. */
  static final long CLOSED_TOKEN = -1;

  static byte[] encodeRecords(List<OrderRecord> records) {
    List<byte[]> ids =
        records.stream().map(record -> record.order.orderId().getBytes(UTF_8)).toList();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            ids.stream().mapToInt(id -> 4 * Long.BYTES + Integer.BYTES + id.length).sum());
    for (int index = 0; index < records.size(); index++) {
      OrderArguments order = records.get(index).order;
      buffer.putLong(order.instrument()).putLong(order.quantity()).putLong(order.price());
      buffer.putInt(ids.get(index).length).put(ids.get(index));
      buffer.putLong(records.get(index).chargedAmount);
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
    // A venue's report, or a close, is newer than the record.
    if (state.getLong(OrderState.STATEMENT_ID) == 0
        && state.getLong(OrderState.RESERVATION_TOKEN) != CLOSED_TOKEN) {
      OrderRows.initializeState(
          context, state, order.instrument(), order.quantity() > 0, order.price());
      state.setLong(OrderState.LEAVES, Math.max(0, leavesQuantity));
    }
    state.setBoolean(OrderState.RESERVED, true);
    OrderRows.saveState(context, orderId, state);
  }
}
