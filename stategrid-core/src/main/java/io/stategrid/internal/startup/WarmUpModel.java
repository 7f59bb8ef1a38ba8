package io.stategrid.internal.startup;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DoubleField;
import io.stategrid.EnumField;
import io.stategrid.GridConfig;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.Value;
import java.time.Duration;
import java.util.List;

/**
 * The tables and processors of the warm-up. They use each kind of table, key and component. With
 * three processor classes, the JIT compiler inlines none, and so keeps its code for the
 * application's.
 */
final class WarmUpModel {
  enum Side {
    BUY,
    SELL
  }

  record Amounts(long quantity, long price, long exposure, long limit, long timeMs, long count) {}

  record Order(long key, int quantity, double price, boolean isOpen, Side side, String id) {}

  static final Table<Amounts> POSITIONS = Table.of("positions", Amounts.class);
  static final Table<Amounts> TOTALS = Table.of("totals", Amounts.class);
  static final Table<Order> ORDERS = Table.of("orders", Order.class);
  static final Table<Order> EXECUTIONS =
      Table.ofReplicasOnly("executions", Order.class, Duration.ofSeconds(1));

  static final LongField<Amounts> QUANTITY = POSITIONS.getSchema().getLongField("quantity");
  private static final LongField<Amounts> TIME_MS = POSITIONS.getSchema().getLongField("timeMs");

  private static final Schema<Order> ORDER = ORDERS.getSchema();
  static final LongField<Order> KEY = ORDER.getLongField("key");
  static final BytesField<Order> ID = ORDER.getBytesField("id");
  private static final IntField<Order> ORDER_QUANTITY = ORDER.getIntField("quantity");
  private static final DoubleField<Order> PRICE = ORDER.getDoubleField("price");
  private static final BooleanField<Order> IS_OPEN = ORDER.getBooleanField("isOpen");
  private static final EnumField<Order, Side> SIDE = ORDER.getEnumField("side", Side.class);

  private static final ThreadLocal<StringBuilder> ID_BUFFER =
      ThreadLocal.withInitial(StringBuilder::new);

  static final List<Processor<Order, Amounts>> PROCESSORS =
      List.of(
          Processor.of("mark", 1, Order.class, Amounts.class, WarmUpModel::applyMark)
              .withLowPriority(),
          Processor.of("fill", 1, Order.class, Amounts.class, WarmUpModel::applyFill),
          Processor.of("order", 1, Order.class, Amounts.class, WarmUpModel::applyOrder));

  private WarmUpModel() {}

  static void addDeclarations(GridConfig.Builder builder) {
    List.of(POSITIONS, TOTALS, ORDERS, EXECUTIONS).forEach(builder::addTable);
    PROCESSORS.forEach(builder::addProcessor);
  }

  private static void applyMark(
      ProcessorContext context, Value<Order> order, Value<Amounts> result) {
    Row<Amounts> position = context.getRow(POSITIONS, order.getLong(KEY));
    Row<Amounts> total = context.getRow(TOTALS, 0);
    position.setLong(TIME_MS, context.getPartitionTimeMs());
    total.setLong(QUANTITY, total.getLong(QUANTITY) + position.getLong(QUANTITY));
    result.setLong(QUANTITY, total.getLong(QUANTITY));
  }

  private static void applyFill(
      ProcessorContext context, Value<Order> order, Value<Amounts> result) {
    Row<Order> execution = context.getRow(EXECUTIONS, order.copyString(ID, ID_BUFFER.get()));
    if (!execution.getBoolean(IS_OPEN) && order.getLength(ID) > 0) {
      execution.setBoolean(IS_OPEN, true);
      execution.setInt(ORDER_QUANTITY, order.getInt(ORDER_QUANTITY));
      execution.setDouble(PRICE, order.getDouble(PRICE));
      execution.setEnum(SIDE, order.getEnum(SIDE));
      Row<Amounts> position = context.getRow(POSITIONS, order.getLong(KEY));
      position.setLong(QUANTITY, position.getLong(QUANTITY) + 1);
    }
    result.set(context.getRow(TOTALS, context.getRoutingKey() & 1).get());
  }

  private static void applyOrder(
      ProcessorContext context, Value<Order> order, Value<Amounts> result) {
    long key = order.getLong(KEY);
    Row<Order> row = context.getRow(ORDERS, getOrderKey(key));
    if (row.exists() && key % 3 == 0) {
      row.delete();
    } else {
      row.set(order.get());
    }
    result.setLong(TIME_MS, context.getWallTimeMs());
    if (key % 5 == 0) {
      context.reject();
    }
  }

  static String getOrderKey(long key) {
    return key % 2 == 0 ? "order" : "order-with-a-long-key";
  }
}
