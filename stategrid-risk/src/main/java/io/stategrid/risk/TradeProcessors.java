package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.Value;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills and busts that a venue reports. They have happened, so no limit or halt stops them. */
final class TradeProcessors {
  /**
   * What a bust needs to know of a trade. The row key is the execution id, which {@link
   * StringKeys#appendLeg} extends for each leg but the first.
   *
   * @param hasLegs whether further legs share the execution id
   * @param reportHash unused
   * @param uncounted unused
   * @param orderHash the low bits of a reported trade's {@link OrderReport#venueOrderId}, or the
   *     hash of a {@link TradeArguments#orderId}; 0 for none
   * @param sequence the time of a trade that no source has reported. Earlier releases stored 0 or a
   *     book's counter, which precede every cutoff.
   * @param timeMs the venue's time of the execution; 0 unless a source has reported it
   * @param reportedQuantity the signed quantity of that report
   * @param amendmentTimeMs the venue's time of the newest bust or correction, or 0
   * @param statementId the source's statement id at a live trade, until a statement lists it
   * @param tradeId for a correction, the venue's id of its trade
   * @param awaitsReport whether a statement has booked it, and no live report has followed
   * @param lacksOrder whether no order's booked quantity includes it
   * @param versions the encoded {@link TradeVersions}; empty for a trade as it was reported
   * @param granted whether it fills an order that the book has reserved for its source
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Trade(
      long instrument,
      long quantity,
      boolean booked,
      boolean busted,
      boolean hasLegs,
      int reportHash,
      boolean uncounted,
      int orderHash,
      long sequence,
      long timeMs,
      long reportedQuantity,
      long amendmentTimeMs,
      long statementId,
      String tradeId,
      boolean awaitsReport,
      boolean lacksOrder,
      byte[] versions,
      boolean granted) {}

  private static final Schema<Trade> SCHEMA = Schema.of(Trade.class);
  static final LongField<Trade> INSTRUMENT = SCHEMA.getLongField("instrument");
  static final LongField<Trade> QUANTITY = SCHEMA.getLongField("quantity");
  static final BooleanField<Trade> BOOKED = SCHEMA.getBooleanField("booked");
  static final BooleanField<Trade> BUSTED = SCHEMA.getBooleanField("busted");
  static final LongField<Trade> TIME_MS = SCHEMA.getLongField("timeMs");
  static final LongField<Trade> REPORTED_QUANTITY = SCHEMA.getLongField("reportedQuantity");
  static final LongField<Trade> AMENDMENT_TIME_MS = SCHEMA.getLongField("amendmentTimeMs");
  static final LongField<Trade> STATEMENT_ID = SCHEMA.getLongField("statementId");
  static final IntField<Trade> ORDER_HASH = SCHEMA.getIntField("orderHash");
  static final BytesField<Trade> TRADE_ID = SCHEMA.getBytesField("tradeId");
  static final BooleanField<Trade> AWAITS_REPORT = SCHEMA.getBooleanField("awaitsReport");
  static final BooleanField<Trade> LACKS_ORDER = SCHEMA.getBooleanField("lacksOrder");
  static final BytesField<Trade> VERSIONS = SCHEMA.getBytesField("versions");
  static final BooleanField<Trade> GRANTED = SCHEMA.getBooleanField("granted");
  private static final LongField<Trade> TRADE_TIME_MS = SCHEMA.getLongField("sequence");
  private static final BooleanField<Trade> HAS_LEGS = SCHEMA.getBooleanField("hasLegs");

  /** For a processor that does not know the retention: any declared one is at least this long. */
  static final Table<Trade> READ_ONLY_TABLE = createTable(Duration.ofMillis(1));

  private final Table<Trade> tradeTable;

  TradeProcessors(Duration executionRetention) {
    tradeTable = createTable(executionRetention);
  }

  private static Table<Trade> createTable(Duration retention) {
    return Table.ofReplicasOnly("risk.trades", Trade.class, retention);
  }

  Table<Trade> getTradeTable() {
    return tradeTable;
  }

  void applyTrade(
      ProcessorContext context, Value<TradeArguments> arguments, Value<RiskResult> result) {
    checkScale(arguments);
    if (rejectGatewayId(context, arguments, result)) {
      return;
    }
    long instrument = arguments.getLong(TradeArguments.INSTRUMENT);
    long quantity = arguments.getLong(TradeArguments.QUANTITY);
    Row<Trade> trade = getLeg(context, arguments, quantity);
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = RiskStatus.APPLIED;
    int orderHash = computeHash(StringKeys.copyKey(arguments, TradeArguments.ORDER_ID));
    if (trade.getBoolean(BOOKED)) {
      int storedHash = trade.getInt(ORDER_HASH);
      boolean isOfOtherOrder = storedHash != 0 && orderHash != 0 && storedHash != orderHash;
      status =
          trade.getLong(QUANTITY) == quantity && !isOfOtherOrder
              ? RiskStatus.DUPLICATE
              : RiskStatus.EXECUTION_ID_REUSED;
    } else {
      long sequence = BookRows.getSequence(exposure, limit) + 1;
      if (limit.getBoolean(BookLimit.HALTED)
          && sharesExecutionId(context, arguments)
          && LegHalt.removeTrade(context, arguments.getString(TradeArguments.EXECUTION_ID))) {
        BookRows.writeLimitSequence(limit, sequence);
      }
      long grantTimeMs = addToOrder(context, arguments, instrument, quantity, false, sequence);
      long timeMs = arguments.getLong(TradeArguments.TIME_MS);
      long change = TradeTimes.recordTrade(context, instrument, quantity, timeMs, grantTimeMs);
      PositionRows.addTrade(
          context, position, change, arguments.getLong(TradeArguments.PRICE), sequence);
      checkUndeclaredLeg(context, arguments, change, sequence);
      trade.setLong(INSTRUMENT, instrument);
      trade.setLong(QUANTITY, quantity);
      trade.setBoolean(BOOKED, true);
      trade.setInt(ORDER_HASH, orderHash);
      trade.setLong(
          TRADE_TIME_MS, TradeTimes.selectTimeMs(context, timeMs, context.getWallTimeMs()));
    }
    BookRows.reportPosition(position, result);
    BookRows.finishUpdate(context, status, exposure, limit, result);
  }

  /**
   * An absent trade may be in transit, expired, or part of a loaded position. Subtracting the
   * reported quantity, and still booking a trade that arrives later, is right in all three cases.
   */
  void applyBust(
      ProcessorContext context, Value<TradeArguments> arguments, Value<RiskResult> result) {
    checkScale(arguments);
    if (rejectGatewayId(context, arguments, result)) {
      return;
    }
    Row<Trade> trade = getBustedLeg(context, arguments);
    if (trade == null) {
      BookRows.finishLimitUpdate(
          context, RiskStatus.UNKNOWN_TRADE, BookRows.getLimitRow(context), result);
      return;
    }
    long instrument =
        trade.exists() ? trade.getLong(INSTRUMENT) : arguments.getLong(TradeArguments.INSTRUMENT);
    long quantity =
        trade.exists() ? trade.getLong(QUANTITY) : arguments.getLong(TradeArguments.QUANTITY);
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = RiskStatus.APPLIED;
    if (trade.getBoolean(BUSTED)) {
      status = RiskStatus.DUPLICATE;
    } else if (!trade.exists() && quantity == 0) {
      status = RiskStatus.UNKNOWN_TRADE;
    } else {
      long sequence = BookRows.getSequence(exposure, limit) + 1;
      long tradeTimeMs =
          TradeTimes.selectTimeMs(
              context,
              arguments.getLong(TradeArguments.TIME_MS),
              Math.max(ImportCutoff.UNKNOWN_TIME_MS, trade.getLong(TRADE_TIME_MS)));
      ImportCutoff.recordUntimedExecution(
          context, instrument, Math.negateExact(quantity), tradeTimeMs);
      PositionRows.addTrade(
          context,
          position,
          Math.negateExact(quantity),
          arguments.getLong(TradeArguments.PRICE),
          sequence);
      addToOrder(context, arguments, instrument, quantity, true, sequence);
      trade.setLong(INSTRUMENT, instrument);
      trade.setLong(QUANTITY, quantity);
      trade.setBoolean(BUSTED, true);
    }
    BookRows.reportPosition(position, result);
    BookRows.finishUpdate(context, status, exposure, limit, result);
  }

  private static void checkScale(Value<TradeArguments> arguments) {
    Firm.checkScale(
        arguments.getLong(TradeArguments.INSTRUMENT),
        arguments.getBoolean(TradeArguments.USES_INSTRUMENT_SCALE));
  }

  /** A gateway is the only writer of its executions, so a second one could book them twice. */
  private static boolean rejectGatewayId(
      ProcessorContext context, Value<TradeArguments> arguments, Value<RiskResult> result) {
    boolean isGatewayId =
        StringKeys.isGatewayId(StringKeys.copyKey(arguments, TradeArguments.EXECUTION_ID))
            || StringKeys.isGatewayId(StringKeys.copyKey(arguments, TradeArguments.ORDER_ID));
    if (isGatewayId) {
      BookRows.finishLimitUpdate(
          context, RiskStatus.GATEWAY_ID, BookRows.getLimitRow(context), result);
    }
    return isGatewayId;
  }

  private Row<Trade> getLeg(
      ProcessorContext context, Value<TradeArguments> arguments, long quantity) {
    StringBuilder key = StringKeys.copyKey(arguments, TradeArguments.EXECUTION_ID);
    return getLeg(context, tradeTable, key, arguments.getLong(TradeArguments.INSTRUMENT), quantity);
  }

  /** Returns the row of the execution's leg in the instrument, on the side of {@code quantity}. */
  static Row<Trade> getLeg(
      ProcessorContext context,
      Table<Trade> tradeTable,
      StringBuilder key,
      long instrument,
      long quantity) {
    Row<Trade> firstLeg = context.getRow(tradeTable, key);
    if (!firstLeg.exists()
        || (firstLeg.getLong(INSTRUMENT) == instrument
            && Long.signum(firstLeg.getLong(QUANTITY)) * Long.signum(quantity) >= 0)) {
      return firstLeg;
    }
    // Further legs are found through the first, so this write extends its retention to theirs.
    firstLeg.setBoolean(HAS_LEGS, true);
    return context.getRow(tradeTable, StringKeys.appendLeg(key, instrument, quantity));
  }

  /**
   * Without a quantity, the execution id alone names a trade with one leg, and the instrument one
   * of several legs. Returns null for the two sides of a cross, which only the quantity tells
   * apart.
   */
  private @Nullable Row<Trade> getBustedLeg(
      ProcessorContext context, Value<TradeArguments> arguments) {
    long quantity = arguments.getLong(TradeArguments.QUANTITY);
    if (quantity != 0) {
      return getLeg(context, arguments, quantity);
    }
    Row<Trade> firstLeg =
        StringKeys.getRow(context, tradeTable, arguments, TradeArguments.EXECUTION_ID);
    if (!firstLeg.getBoolean(HAS_LEGS)) {
      return firstLeg;
    }
    Row<Trade> buy = getLeg(context, arguments, 1);
    Row<Trade> sell = getLeg(context, arguments, -1);
    if (buy.getLong(QUANTITY) > 0 && sell.getLong(QUANTITY) < 0) {
      return null;
    }
    return buy.exists() ? buy : sell;
  }

  /**
   * Returns the order's {@link OrderState#grantTimeMs}, or 0. A trade that contradicts a reserved
   * order leaves the reservation, and halts the book.
   */
  private long addToOrder(
      ProcessorContext context,
      Value<TradeArguments> arguments,
      long instrument,
      long quantity,
      boolean isBust,
      long sequence) {
    if (arguments.getLength(TradeArguments.ORDER_ID) == 0) {
      return 0;
    }
    CharSequence orderId = StringKeys.copyKey(arguments, TradeArguments.ORDER_ID);
    Row<OrderState> order = OrderRows.getState(context, orderId);
    OrderRows.exemptIfGranted(context, order);
    if (order.getInt(OrderState.SIDE) == 0) {
      OrderRows.initializeState(
          context, order, instrument, quantity >= 0, arguments.getLong(TradeArguments.PRICE));
    }
    long grantTimeMs = order.getLong(OrderState.GRANT_TIME_MS);
    boolean hasInstrument = order.getLong(OrderState.INSTRUMENT) == instrument;
    boolean hasSide = Long.signum(quantity) != -order.getInt(OrderState.SIDE);
    boolean isDeclared =
        order.getLength(OrderState.LEGS) > 0
            && LegReservations.addTrade(context, order, new OrderLeg(instrument, quantity), isBust);
    if (order.getBoolean(OrderState.RESERVED) && !(hasInstrument && hasSide) && !isDeclared) {
      if (!isBust
          && !isDeclaredLeg(order, new OrderLeg(instrument, quantity))
          && !sharesExecutionId(context, arguments)) {
        LegHalt.addTrade(context, arguments.getString(TradeArguments.EXECUTION_ID));
        BookRows.writeLimitSequence(BookRows.getLimitRow(context), sequence);
      }
      return grantTimeMs;
    }
    if (hasInstrument) {
      OrderRows.addUnreportedQuantity(order, isBust ? Math.negateExact(quantity) : quantity);
      long timeMs = isBust ? 0 : arguments.getLong(TradeArguments.TIME_MS);
      TradeTimes.recordExcludedFill(context, order, quantity, timeMs);
    }
    if (OrderRows.saveState(context, orderId, order)) {
      BookRows.writeLimitSequence(BookRows.getLimitRow(context), sequence);
    }
    return grantTimeMs;
  }

  /** Halts the book if a granted order's booked, undeclared leg has taken it past a limit. */
  private static void checkUndeclaredLeg(
      ProcessorContext context, Value<TradeArguments> arguments, long quantity, long sequence) {
    if (quantity == 0 || arguments.getLength(TradeArguments.ORDER_ID) == 0) {
      return;
    }
    long instrument = arguments.getLong(TradeArguments.INSTRUMENT);
    Row<OrderState> order =
        OrderRows.getState(context, StringKeys.copyKey(arguments, TradeArguments.ORDER_ID));
    if (!order.getBoolean(OrderState.RESERVED)
        || order.getLong(OrderState.INSTRUMENT) == instrument) {
      return;
    }
    SpreadInstruments.recordLeg(context, order, instrument);
    OrderLeg leg = new OrderLeg(instrument, quantity);
    if (!isDeclaredLeg(order, leg)
        && OrderLimits.isTakenPastLimit(context, List.of(leg), 0, false)) {
      BookRows.haltBook(context);
      BookRows.writeLimitSequence(BookRows.getLimitRow(context), sequence);
    }
  }

  private static boolean isDeclaredLeg(Row<OrderState> order, OrderLeg trade) {
    return OrderLeg.parseLegs(order.getString(OrderState.LEGS)).stream()
        .anyMatch(trade::hasSameSide);
  }

  /** Returns whether a trade in another instrument, or on the other side, has the execution id. */
  private boolean sharesExecutionId(ProcessorContext context, Value<TradeArguments> arguments) {
    return StringKeys.getRow(context, tradeTable, arguments, TradeArguments.EXECUTION_ID)
        .getBoolean(HAS_LEGS);
  }

  /** Returns 0 for an empty id. It does not allocate. */
  private static int computeHash(CharSequence id) {
    int hash = 0;
    for (int index = 0; index < id.length(); index++) {
      hash = 31 * hash + id.charAt(index);
    }
    return hash;
  }
}
