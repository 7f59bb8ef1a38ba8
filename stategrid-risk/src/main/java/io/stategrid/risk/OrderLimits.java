package io.stategrid.risk;

import static io.stategrid.risk.BookControls.getLimit;
import static io.stategrid.risk.OrderCheck.createRefusal;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which an order is granted. The book's owner, the {@link ParentVerifier} and the
 * {@link LocalCheck} all decide by these functions.
 */
final class OrderLimits {
  private static final long BASIS_POINTS_PER_UNIT = 10_000;

  /** The greatest encoded quantity of an order from an allowance. */
  private static final long MAX_LOCAL_QUANTITY = 1L << 44;

  /** Leaves room for 256 unrecorded orders of each of 256 allowances. */
  private static final long MAX_QUANTITY_WITH_ALLOWANCES =
      Long.MAX_VALUE - (MAX_LOCAL_QUANTITY << 16);

  private OrderLimits() {}

  /**
   * Returns why the book grants no order in the instruments of {@code order}, or null.
   *
   * @param isVerified whether the caller is an {@link OrderChecker}
   */
  static @Nullable OrderCheck checkBook(
      ProcessorContext context, OrderArguments order, boolean isVerified) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = LimitProcessors.checkBook(context, limit);
    if (status != RiskStatus.APPLIED) {
      return createRefusal(status);
    }
    status =
        isVerified
            ? status
            : FirmGuard.checkUnverifiedCaller(context, BookControls.getRow(context));
    if (status != RiskStatus.APPLIED) {
      return createRefusal(status);
    }
    OrderCheck refusal = checkMark(context, order.instrument());
    for (OrderLeg leg : order.listLegs()) {
      refusal = refusal != null ? refusal : checkMark(context, leg.instrument());
    }
    return refusal;
  }

  private static @Nullable OrderCheck checkMark(ProcessorContext context, long instrument) {
    if (!Valuation.knowsTerms(context, instrument)) {
      return createRefusal(RiskStatus.UNKNOWN_TERMS);
    }
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    return Marks.hasValidMark(context, position, BookRows.getLimitRow(context))
        ? null
        : createRefusal(RiskStatus.NO_VALID_MARK);
  }

  /** Returns why the book, or the size or price of the order or of a leg, refuses it; or null. */
  static @Nullable OrderCheck checkOrder(
      ProcessorContext context, OrderArguments order, boolean isVerified) {
    OrderCheck refusal = checkBook(context, order, isVerified);
    if (refusal != null || !BookControls.getRow(context).exists()) {
      return refusal;
    }
    refusal = checkTerms(context, order.instrument(), order.quantity(), order.price());
    for (OrderLeg leg : order.listLegs()) {
      long markPrice = getMarkPrice(context, leg.instrument());
      refusal =
          refusal != null
              ? refusal
              : checkTerms(context, leg.instrument(), leg.quantity(), markPrice);
    }
    return refusal;
  }

  private static @Nullable OrderCheck checkTerms(
      ProcessorContext context, long instrument, long quantity, long price) {
    Row<BookControls> controls = BookControls.getRow(context);
    long markPrice = getMarkPrice(context, instrument);
    long amount =
        Valuation.computeOrderValue(
            context, instrument, Math.absExact(quantity), selectPrice(price, markPrice));
    RiskStatus status = compareTerms(controls, amount, price, markPrice);
    return switch (status) {
      case PRICE_OUTSIDE_COLLAR ->
          createRefusal(
              status, computeDistance(price, markPrice), controls.getLong(BookControls.COLLAR));
      case ORDER_TOO_LARGE ->
          createRefusal(status, amount, controls.getLong(BookControls.MAX_ORDER_AMOUNT));
      default -> null;
    };
  }

  /** Returns the value of an order. Allocates nothing. */
  static long computeAmount(
      Row<PositionTerms> terms, long instrument, long quantity, long price, long markPrice) {
    return Valuation.computeOrderValue(
        terms, instrument, Math.absExact(quantity), selectPrice(price, markPrice));
  }

  /** Compares an order with the collar and the largest order. Allocates nothing. */
  static RiskStatus compareTerms(
      Row<BookControls> controls, long amount, long price, long markPrice) {
    if (computeDistance(price, markPrice) > controls.getLong(BookControls.COLLAR)) {
      return RiskStatus.PRICE_OUTSIDE_COLLAR;
    }
    return amount > controls.getLong(BookControls.MAX_ORDER_AMOUNT)
        ? RiskStatus.ORDER_TOO_LARGE
        : RiskStatus.APPLIED;
  }

  /**
   * Returns whether neither the record nor the fills of an order from an allowance can overflow a
   * quantity. No copied row has the open quantity, but it counts in the open amounts at the mark.
   */
  static boolean isLocalQuantity(
      BookTotalRows totals, Row<Position> position, Row<PositionTerms> terms, long quantity) {
    double openAmount =
        (double) totals.limit.getLong(BookLimit.OPEN_BUY_AMOUNT)
            + (double) totals.limit.getLong(BookLimit.OPEN_SELL_AMOUNT);
    double unitValue =
        Valuation.computeUnitValue(
            terms, position.getLongKey(), position.getLong(Position.MARK_PRICE));
    return Math.absExact(quantity) <= MAX_LOCAL_QUANTITY
        && Math.abs((double) position.getLong(Position.QUANTITY)) + openAmount / unitValue
            < (double) MAX_QUANTITY_WITH_ALLOWANCES;
  }

  /** Checks the totals that the reserved {@code order} can raise. */
  static OrderCheck checkTotals(ProcessorContext context, OrderArguments order) {
    Row<BookControls> controls = BookControls.getRow(context);
    OrderLeg own = new OrderLeg(order.instrument(), order.quantity());
    List<OrderLeg> legs = order.listLegs();
    long ownQuantity = computeWorstQuantity(context, own);
    OrderCheck refusal = checkPositionLimit(context, own.instrument(), ownQuantity);
    int direction = getDirection(context, own);
    boolean isClosing = ownQuantity <= 0 || isOutweighedByLegs(context, own, legs);
    for (OrderLeg leg : legs) {
      long worstQuantity = computeWorstQuantity(context, leg);
      isClosing &= worstQuantity <= 0;
      refusal =
          refusal != null ? refusal : checkPositionLimit(context, leg.instrument(), worstQuantity);
      direction = direction == getDirection(context, leg) ? direction : OrderCheck.BOTH_DIRECTIONS;
    }
    if (legs.isEmpty() && !isClosing && SpreadInstruments.isSpread(context, own.instrument())) {
      direction = OrderCheck.BOTH_DIRECTIONS;
    }
    // An allowance bounds the value of its unrecorded orders, but not their quantity.
    boolean isReducing = isClosing && controls.getLong(BookControls.ALLOWANCE_AMOUNT) == 0;
    RiskStatus haltStatus = HaltProcessor.checkBookHalts(context, isReducing);
    if (haltStatus != RiskStatus.APPLIED) {
      return createRefusal(isClosing ? RiskStatus.ALLOWANCE_UNCONFIRMED : haltStatus);
    }
    if (refusal != null) {
      return refusal;
    }
    UnmarkedPositions.countStoredPositions(context);
    if (!isReducing && UnmarkedPositions.hasPositions(controls)) {
      return isClosing
          ? createRefusal(RiskStatus.ALLOWANCE_UNCONFIRMED)
          : OrderCheck.createMarkRefusal(
              UnmarkedPositions.findInstrument(context),
              controls.getLong(BookControls.UNMARKED_COUNT));
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    return compareWorstCases(
        new OrderCheck(
            RiskStatus.APPLIED,
            0,
            0,
            direction,
            isClosing,
            isReducing,
            controls.getBoolean(BookControls.NEEDS_VERIFICATION),
            context.getLossEpoch(),
            0,
            legs.isEmpty() ? 0 : computeAmount(context, own, order.price())),
        WorstCases.computeWorstCases(BookRows.getExposureRow(context), limit, controls),
        WorstCases.getNetLimit(limit),
        getLimit(controls, BookControls.GROSS_LIMIT));
  }

  /**
   * Returns whether closing legs would take at least as much from the gross amount as a position in
   * the order's own instrument could add. That holds for a spread, but not for an order that is
   * tied to a small hedge.
   */
  private static boolean isOutweighedByLegs(
      ProcessorContext context, OrderLeg own, List<OrderLeg> legs) {
    long legAmount = 0;
    for (OrderLeg leg : legs) {
      legAmount = WorstCases.addSaturating(legAmount, computeAmount(context, leg, 0));
    }
    return legAmount > 0 && computeAmount(context, own, 0) <= legAmount;
  }

  private static long computeAmount(ProcessorContext context, OrderLeg part, long price) {
    return Valuation.computeOrderValue(
        context,
        part.instrument(),
        Math.absExact(part.quantity()),
        selectPrice(price, getMarkPrice(context, part.instrument())));
  }

  /**
   * Compares the worst cases of a book, a desk or the firm with its limits.
   *
   * @return {@code order} if they admit it, and otherwise the refusal
   */
  static OrderCheck compareWorstCases(
      OrderCheck order, WorstCases cases, long netLimit, long grossLimit) {
    long netAmount = cases.getNetAmount(order.direction());
    if (netAmount > netLimit) {
      return createRefusal(RiskStatus.LIMIT_EXCEEDED, netAmount, netLimit);
    }
    // A closing spread's legs outweigh it. No holder would return its allowance for that amount.
    long grossAmount = cases.grossAmount() - (order.closing() ? order.spreadAmount() : 0);
    if (grossAmount <= grossLimit || order.reducing()) {
      return order;
    }
    return createRefusal(
        order.closing() ? RiskStatus.ALLOWANCE_UNCONFIRMED : RiskStatus.GROSS_LIMIT_EXCEEDED,
        cases.grossAmount(),
        grossLimit);
  }

  /**
   * Returns whether the book is past a limit to whose amount the booked {@code legs} have added.
   *
   * @param ownAmount what their order still reserves, which may include this trade
   * @param isComplete whether they are all legs of their trade, so that the net limit applies
   */
  static boolean isTakenPastLimit(
      ProcessorContext context, List<OrderLeg> legs, long ownAmount, boolean isComplete) {
    long netChange = 0;
    long grossChange = 0;
    for (OrderLeg leg : legs) {
      long instrument = leg.instrument();
      Row<Position> position = context.getRow(Position.TABLE, instrument);
      if (computeWorstQuantity(context, leg) > getMaxQuantity(context, instrument)) {
        return true;
      }
      long value = PositionRows.computeValue(context, position);
      long change =
          Valuation.computeValue(
              context, instrument, leg.quantity(), position.getLong(Position.MARK_PRICE));
      netChange += change;
      grossChange += Math.abs(value) - Math.abs(value - change);
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    Row<BookControls> controls = BookControls.getRow(context);
    WorstCases cases =
        WorstCases.computeWorstCases(BookRows.getExposureRow(context), limit, controls);
    // An idle allowance shrinks as the book approaches a limit.
    long excludedAmount =
        WorstCases.addSaturating(ownAmount, MarkRises.computeAllowanceAmount(controls));
    return (isComplete
            && netChange != 0
            && cases.getNetAmount(Long.signum(netChange)) - excludedAmount
                > limit.getLong(BookLimit.LIMIT))
        || (grossChange > 0
            && cases.grossAmount() - excludedAmount > getLimit(controls, BookControls.GROSS_LIMIT));
  }

  /** Returns the position on the side of {@code part} after all fills on that side. */
  private static long computeWorstQuantity(ProcessorContext context, OrderLeg part) {
    long quantity = context.getRow(Position.TABLE, part.instrument()).getLong(Position.QUANTITY);
    return Math.addExact(
        Math.multiplyExact(quantity, part.getSide()),
        OpenAmounts.loadLevels(context, part.instrument()).sumQuantities(part.getSide()));
  }

  private static @Nullable OrderCheck checkPositionLimit(
      ProcessorContext context, long instrument, long worstQuantity) {
    Row<BookControls> controls = BookControls.getRow(context);
    long maxQuantity = getMaxQuantity(context, instrument);
    if (worstQuantity > maxQuantity) {
      return OrderCheck.createPositionRefusal(instrument, worstQuantity, maxQuantity);
    }
    boolean mayExceedLimit =
        maxQuantity != LimitChange.NO_LIMIT
            && controls.getLong(BookControls.OUTDATED_ALLOWANCE_AMOUNT) != 0;
    return mayExceedLimit || (worstQuantity > 0 && mayOverflow(context, instrument))
        ? createRefusal(RiskStatus.ALLOWANCE_UNCONFIRMED)
        : null;
  }

  /** Returns whether unrecorded orders could overflow the position or its open quantities. */
  private static boolean mayOverflow(ProcessorContext context, long instrument) {
    if (BookControls.getRow(context).getLong(BookControls.ALLOWANCE_AMOUNT) == 0) {
      return false;
    }
    long quantity = context.getRow(Position.TABLE, instrument).getLong(Position.QUANTITY);
    PriceLevels levels = OpenAmounts.loadLevels(context, instrument);
    return levels.sumQuantities(1) > MAX_QUANTITY_WITH_ALLOWANCES - Math.max(0, quantity)
        || levels.sumQuantities(-1) > MAX_QUANTITY_WITH_ALLOWANCES + Math.min(0, quantity);
  }

  private static long getMaxQuantity(ProcessorContext context, long instrument) {
    return getLimit(
        context.getRow(BookControls.POSITION_TABLE, instrument), BookControls.MAX_QUANTITY);
  }

  private static int getDirection(ProcessorContext context, OrderLeg part) {
    return WorstCases.getDirection(part.quantity(), getMarkPrice(context, part.instrument()));
  }

  private static long getMarkPrice(ProcessorContext context, long instrument) {
    return context.getRow(Position.TABLE, instrument).getLong(Position.MARK_PRICE);
  }

  /** Returns the positive price at which an order is valued. */
  static long selectPrice(long price, long markPrice) {
    return Math.max(Math.absExact(price), Math.absExact(markPrice));
  }

  /** Returns the distance of {@code price} from a mark other than 0, in basis points rounded up. */
  private static long computeDistance(long price, long markPrice) {
    long difference = Math.absExact(Math.subtractExact(price, markPrice));
    long magnitude = Math.absExact(markPrice);
    return difference <= Long.MAX_VALUE / BASIS_POINTS_PER_UNIT
        ? Math.ceilDiv(difference * BASIS_POINTS_PER_UNIT, magnitude)
        : (long) Math.ceil((double) difference * BASIS_POINTS_PER_UNIT / magnitude);
  }
}
