package io.stategrid.risk;

import static io.stategrid.risk.BookControls.getLimit;
import static io.stategrid.risk.OrderCheck.createRefusal;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import org.jspecify.annotations.Nullable;

/** The rules by which a book's owner grants an order. */
final class OrderLimits {
  private static final long BASIS_POINTS_PER_UNIT = 10_000;

  private OrderLimits() {}

  /**
   * Returns why the book grants no order in {@code instrument}, or null.
   *
   * @param isVerified whether the caller is an {@link OrderChecker}
   */
  static @Nullable OrderCheck checkBook(
      ProcessorContext context, long instrument, boolean isVerified) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = LimitProcessors.checkBook(context, limit);
    if (status != RiskStatus.APPLIED) {
      return createRefusal(status);
    }
    if (!isVerified && BookControls.getRow(context).getBoolean(BookControls.NEEDS_VERIFICATION)) {
      return createRefusal(RiskStatus.VERIFICATION_REQUIRED);
    }
    if (!Valuation.knowsTerms(context, instrument)) {
      return createRefusal(RiskStatus.UNKNOWN_TERMS);
    }
    return Marks.hasValidMark(context, context.getRow(Position.TABLE, instrument), limit)
        ? null
        : createRefusal(RiskStatus.NO_VALID_MARK);
  }

  /** Returns why the book, or the order's size or price, refuses it; or null. */
  static @Nullable OrderCheck checkOrder(
      ProcessorContext context, CheckedOrders.Request order, boolean isVerified) {
    OrderCheck refusal = checkBook(context, order.instrument(), isVerified);
    return refusal != null
        ? refusal
        : checkTerms(context, order.instrument(), order.quantity(), order.price());
  }

  /** Returns why the order's size or price is refused, or null. Its mark is valid. */
  static @Nullable OrderCheck checkTerms(
      ProcessorContext context, long instrument, long quantity, long price) {
    Row<BookControls> controls = BookControls.getRow(context);
    if (!controls.exists()) {
      return null;
    }
    long markPrice = context.getRow(Position.TABLE, instrument).getLong(Position.MARK_PRICE);
    long collar = controls.getLong(BookControls.COLLAR);
    long distance = computeDistance(price, markPrice);
    if (distance > collar) {
      return createRefusal(RiskStatus.PRICE_OUTSIDE_COLLAR, distance, collar);
    }
    long amount =
        Valuation.computeOrderValue(
            context, instrument, Math.absExact(quantity), selectPrice(price, markPrice));
    long maxAmount = controls.getLong(BookControls.MAX_ORDER_AMOUNT);
    return amount > maxAmount ? createRefusal(RiskStatus.ORDER_TOO_LARGE, amount, maxAmount) : null;
  }

  /** Checks the totals that a reserved order on {@code side} (1 to buy, -1 to sell) can raise. */
  static OrderCheck checkTotals(ProcessorContext context, long instrument, int side) {
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    long worstQuantity =
        Math.addExact(
            Math.multiplyExact(position.getLong(Position.QUANTITY), side),
            OpenAmounts.loadLevels(context, instrument).sumQuantities(side));
    boolean isClosing = worstQuantity <= 0;
    Row<BookControls> controls = BookControls.getRow(context);
    // An allowance bounds the value of its unrecorded orders, but not their quantity.
    boolean isReducing = isClosing && controls.getLong(BookControls.ALLOWANCE_AMOUNT) == 0;
    RiskStatus haltStatus = HaltProcessor.checkBookHalts(context, isReducing);
    if (haltStatus != RiskStatus.APPLIED) {
      return createRefusal(isClosing ? RiskStatus.ALLOWANCE_UNCONFIRMED : haltStatus);
    }
    long maxQuantity =
        getLimit(
            context.getRow(BookControls.POSITION_TABLE, instrument), BookControls.MAX_QUANTITY);
    if (worstQuantity > maxQuantity) {
      return createRefusal(RiskStatus.POSITION_LIMIT_EXCEEDED, worstQuantity, maxQuantity);
    }
    if (maxQuantity != LimitChange.NO_LIMIT
        && controls.getLong(BookControls.OUTDATED_ALLOWANCE_AMOUNT) != 0) {
      return createRefusal(RiskStatus.ALLOWANCE_UNCONFIRMED);
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    int direction = side * Long.signum(position.getLong(Position.MARK_PRICE));
    long netAmount = WorstCases.computeNetAmount(exposure, limit, controls, direction);
    if (netAmount > limit.getLong(BookLimit.LIMIT)) {
      return createRefusal(RiskStatus.LIMIT_EXCEEDED, netAmount, limit.getLong(BookLimit.LIMIT));
    }
    long grossAmount = WorstCases.computeGrossAmount(exposure, limit, controls);
    long grossLimit = getLimit(controls, BookControls.GROSS_LIMIT);
    if (grossAmount > grossLimit && !isClosing) {
      return createRefusal(RiskStatus.GROSS_LIMIT_EXCEEDED, grossAmount, grossLimit);
    }
    return new OrderCheck(
        RiskStatus.APPLIED,
        0,
        0,
        direction,
        isClosing,
        isReducing,
        controls.getBoolean(BookControls.NEEDS_VERIFICATION),
        context.getLossEpoch());
  }

  /** Returns the positive price at which an order is valued. */
  static long selectPrice(long price, long markPrice) {
    return Math.max(Math.absExact(price), Math.absExact(markPrice));
  }

  /** Returns the distance of {@code price} from a mark other than 0, in basis points rounded up. */
  static long computeDistance(long price, long markPrice) {
    long difference = Math.absExact(Math.subtractExact(price, markPrice));
    long magnitude = Math.absExact(markPrice);
    return difference <= Long.MAX_VALUE / BASIS_POINTS_PER_UNIT
        ? Math.ceilDiv(difference * BASIS_POINTS_PER_UNIT, magnitude)
        : (long) Math.ceil((double) difference * BASIS_POINTS_PER_UNIT / magnitude);
  }
}
