package io.stategrid.fix;

import io.stategrid.risk.Firm;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Registry;
import io.stategrid.risk.ReportType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.CopyMsgIndicator;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecTransType;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.MultiLegReportingType;
import quickfix.field.NoLegs;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.SecurityID;
import quickfix.field.Side;
import quickfix.field.TimeInForce;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;

/**
 * Reads an ExecutionReport or a TradeCaptureReport in the risk model's terms. Adapt it to the
 * venue. A value that cannot be read throws an {@link IllegalArgumentException} or an {@link
 * ArithmeticException}.
 */
final class VenueReport {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuuMMdd-")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .toFormatter(Locale.ROOT);

  private final FixFields fields;
  private final SessionNames names;

  /** Gives the decimal places if the report has no SecurityID. */
  private long orderInstrument;

  /** The id of its SecurityID, once it has been looked up. */
  private @Nullable Long instrument;

  VenueReport(FixFields fields, SessionNames names) {
    this.fields = fields;
    this.names = names;
  }

  FixFields fields() {
    return fields;
  }

  VenueReport withOrder(TrackedOrder order) {
    VenueReport report = new VenueReport(fields, names);
    report.orderInstrument = order.instrument();
    report.instrument = instrument;
    return report;
  }

  /** Returns this report for the id with its SecurityID's digits, or null unless that is a name. */
  @Nullable VenueReport findUnnamedForm() {
    String securityId = fields.getValue(SecurityID.FIELD);
    if (!Registry.isId(securityId) || Long.parseLong(securityId) == getInstrument()) {
      return null;
    }
    VenueReport report = new VenueReport(fields, names);
    report.instrument = Long.parseLong(securityId);
    return report;
  }

  VenueReport withValues(Map<Integer, String> values) {
    return new VenueReport(fields.withValues(values), names);
  }

  ReportType getType() {
    return isTradeCapture()
        ? TradeReportTypes.getType(
            fields, fields.hasTag(ExecType.FIELD) ? getExecutionType() : null)
        : getExecutionType();
  }

  /** Also reads the codes of FIX 4.2, which some venues keep. */
  private ReportType getExecutionType() {
    char type =
        switch (fields.getCode(ExecTransType.FIELD)) {
          case ExecTransType.CANCEL -> ExecType.TRADE_CANCEL;
          case ExecTransType.CORRECT -> ExecType.TRADE_CORRECT;
          case ExecTransType.STATUS -> ExecType.ORDER_STATUS;
          default -> fields.getValue(ExecType.FIELD).charAt(0);
        };
    return switch (type) {
      case ExecType.TRADE, ExecType.PARTIAL_FILL, ExecType.FILL -> ReportType.TRADE;
      case ExecType.TRADE_CANCEL -> ReportType.BUST;
      case ExecType.TRADE_CORRECT -> ReportType.CORRECTION;
      // The rejection of a duplicate has the status of the order that works.
      case ExecType.REJECTED, ExecType.ORDER_STATUS ->
          fields.getCode(OrdStatus.FIELD) == OrdStatus.REJECTED
              ? ReportType.REJECTION
              : ReportType.DELAYED_STATUS;
      // Venues produce these outside their matching engines, so a fill can overtake them.
      case ExecType.NEW, ExecType.PENDING_NEW, ExecType.PENDING_CANCEL, ExecType.PENDING_REPLACE ->
          ReportType.DELAYED_STATUS;
      default -> ReportType.STATUS;
    };
  }

  /** Returns whether the report is a trade, a bust or a correction. */
  boolean isExecution() {
    return getType() == ReportType.TRADE || isAmendment();
  }

  boolean isAmendment() {
    return getType() == ReportType.BUST || getType() == ReportType.CORRECTION;
  }

  /** Returns whether the report is of a kind that only a working order gets. */
  boolean isChangeOfWorkingOrder() {
    char status = fields.getCode(OrdStatus.FIELD);
    return (getType() == ReportType.TRADE || getType() == ReportType.STATUS)
        && status != OrdStatus.CALCULATED
        && !isResent();
  }

  /** A pending cancellation takes precedence over a pending replacement, and so may hide one. */
  boolean mayAwaitReplacement() {
    char status = fields.getCode(OrdStatus.FIELD);
    return status == OrdStatus.PENDING_REPLACE || status == OrdStatus.PENDING_CANCEL;
  }

  boolean isMarketOrder() {
    return fields.getCode(OrdType.FIELD) == OrdType.MARKET;
  }

  boolean isLeg() {
    return fields.getCode(MultiLegReportingType.FIELD)
        == MultiLegReportingType.INDIVIDUAL_LEG_OF_A_MULTI_LEG_SECURITY;
  }

  boolean isSummary() {
    return fields.getCode(MultiLegReportingType.FIELD) == MultiLegReportingType.MULTI_LEG_SECURITY;
  }

  boolean isDropCopy() {
    return fields.hasValue(CopyMsgIndicator.FIELD, "Y");
  }

  /** Returns the Account, or null unless it is a number or a registered name. */
  @Nullable Long findBook() {
    try {
      return names.getBook(fields.getValue(Account.FIELD));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  @Nullable String findClientId() {
    return fields.findValue(ClOrdID.FIELD);
  }

  @Nullable String findOriginalId() {
    return fields.findValue(OrigClOrdID.FIELD);
  }

  /** The ClOrdID of a pending request is not its order's yet. */
  @Nullable String findCurrentClientId() {
    char type = fields.getCode(ExecType.FIELD);
    boolean isPending =
        type == ExecType.PENDING_CANCEL
            || type == ExecType.PENDING_REPLACE
            || (type == ExecType.ORDER_STATUS && mayAwaitReplacement());
    return isPending && findOriginalId() != null ? findOriginalId() : findClientId();
  }

  /** Returns the ClOrdID that a replacement gives its order, or null. */
  @Nullable String findNewClientId() {
    return fields.getCode(ExecType.FIELD) == ExecType.REPLACED && !isResent()
        ? findClientId()
        : null;
  }

  /**
   * Returns whether it is a resent confirmation of a replacement that {@code order} still lacks.
   */
  boolean isMissedReplacement(TrackedOrder order) {
    return isResent()
        && fields.getCode(ExecType.FIELD) == ExecType.REPLACED
        && order.clientOrderId() != null
        && order.clientOrderId().equals(findOriginalId());
  }

  @Nullable String findOrderId() {
    String orderId = fields.findValue(OrderID.FIELD);
    return "NONE".equals(orderId) ? null : orderId;
  }

  /** Returns a digest of the OrderID, or 0 if the venue has not assigned one yet. */
  long getVenueOrderId() {
    String orderId = findOrderId();
    boolean isProvisional =
        fields.getCode(OrdStatus.FIELD) == OrdStatus.PENDING_NEW && findClientId() != null;
    return orderId == null || isProvisional ? 0 : OrderReport.computeDigest(orderId);
  }

  long getInstrument() {
    if (instrument == null) {
      instrument = names.getInstrument(fields.getValue(SecurityID.FIELD));
    }
    return instrument;
  }

  boolean isBuy() {
    return switch (fields.getCode(Side.FIELD)) {
      case Side.BUY, Side.BUY_MINUS -> true;
      case Side.SELL, Side.SELL_PLUS, Side.SELL_SHORT, Side.SELL_SHORT_EXEMPT -> false;
      default ->
          throw new IllegalArgumentException(
              "Side=" + fields.findValue(Side.FIELD) + " must be a buy or a sell");
    };
  }

  /** Returns 0 for an order without a limit price. */
  long getOrderPrice() {
    return fields.hasTag(Price.FIELD) ? getPrice(Price.FIELD) : 0;
  }

  long getTradePrice() {
    return getPrice(LastPx.FIELD);
  }

  /** Returns the quantity that can still be filled, today or later. */
  long getLeavesQuantity() {
    return switch (fields.getCode(OrdStatus.FIELD)) {
      case OrdStatus.CANCELED, OrdStatus.REJECTED, OrdStatus.EXPIRED -> 0;
      case OrdStatus.DONE_FOR_DAY, OrdStatus.CALCULATED ->
          switch (fields.getCode(TimeInForce.FIELD)) {
            case TimeInForce.GOOD_TILL_CANCEL, TimeInForce.GOOD_TILL_DATE ->
                Math.max(0, getQuantity(OrderQty.FIELD) - getQuantity(CumQty.FIELD));
            // Without a TimeInForce, only LeavesQty shows whether the order returns.
            case 0 -> getQuantity(LeavesQty.FIELD);
            default -> 0;
          };
      default -> getQuantity(LeavesQty.FIELD);
    };
  }

  long getTotalQuantity() {
    return Math.addExact(getQuantity(CumQty.FIELD), getLeavesQuantity());
  }

  long getTimeMs(int tag) {
    try {
      return LocalDateTime.parse(fields.getValue(tag), TIME_FORMAT)
          .toInstant(ZoneOffset.UTC)
          .toEpochMilli();
    } catch (DateTimeException exception) {
      throw new IllegalArgumentException("tag=" + tag + " must be a UTC timestamp", exception);
    }
  }

  /** Returns whether each id and term that the report gives is that of {@code order}. */
  boolean matchesOrder(TrackedOrder order) {
    if (fields.hasTag(Account.FIELD) && !Long.valueOf(order.book()).equals(findBook())) {
      return false;
    }
    long venueOrderId = getVenueOrderId();
    if (isLeg()) {
      return order.isSpread() || venueOrderId == order.venueOrderId();
    }
    return (venueOrderId == 0 || order.venueOrderId() == 0 || venueOrderId == order.venueOrderId())
        && (!fields.hasTag(SecurityID.FIELD) || getInstrument() == order.instrument())
        && (!fields.hasTag(Side.FIELD) || isBuy() == order.isBuy());
  }

  /** Converts a live report. {@code order} has the ids after it. */
  OrderReport.Builder createLiveReport(TrackedOrder order) {
    OrderReport.Builder builder =
        isLeg()
            ? OrderReport.builderForEncodedNumbers(getType(), getInstrument(), isBuy())
                .setOrder(order.rowKey())
            : createOrderBuilder(getType(), order);
    if (isExecution()) {
      addExecution(builder);
    } else if (fields.hasTag(TransactTime.FIELD)) {
      builder.setTimeMs(getTimeMs(TransactTime.FIELD));
    }
    return builder.setResent(isResent());
  }

  /** Converts a statement's entry for {@code order}. */
  OrderReport createListedOrder(TrackedOrder order) {
    OrderReport.Builder builder =
        createOrderBuilder(
            mayAwaitReplacement() ? ReportType.DELAYED_STATUS : ReportType.STATUS, order);
    // Some venues list a pending order under its current ClOrdID, with that of an earlier version.
    boolean hasCurrentId = Objects.equals(findClientId(), order.clientOrderId());
    String clientOrderId = hasCurrentId ? findClientId() : findCurrentClientId();
    return (clientOrderId == null ? builder : builder.setClientOrderId(clientOrderId)).build();
  }

  /**
   * Converts an execution without its order's totals: a statement's entry, or a drop copy.
   *
   * @param rowKey that of the open order whose booked quantity it changes; may be empty
   */
  OrderReport createExecution(String rowKey) {
    if (!isExecution()) {
      throw new IllegalArgumentException("ExecType must be a trade, a bust or a correction");
    }
    OrderReport.Builder builder =
        OrderReport.builderForEncodedNumbers(getType(), getInstrument(), isBuy());
    addExecution(builder);
    addOrderId(builder);
    return builder.setOrder(rowKey).setCopy(isDropCopy()).build();
  }

  @Override
  public String toString() {
    return fields.toString();
  }

  private OrderReport.Builder createOrderBuilder(ReportType type, TrackedOrder order) {
    OrderReport.Builder builder =
        OrderReport.builderForEncodedNumbers(type, order.instrument(), order.isBuy())
            .setOrder(order.rowKey())
            .setTotals(getQuantity(CumQty.FIELD), getLeavesQuantity())
            .setOrderPrice(getOrderPrice());
    addOrderId(builder);
    if (order.clientOrderId() != null) {
      builder.setClientOrderId(order.clientOrderId());
    }
    addSpread(builder);
    return builder;
  }

  private void addExecution(OrderReport.Builder builder) {
    boolean isBust = getType() == ReportType.BUST;
    builder
        .setExecution(
            fields.getValue(TradeDate.FIELD),
            fields.getValue(ExecID.FIELD),
            isBust ? findQuantity(LastQty.FIELD) : getQuantity(LastQty.FIELD),
            isBust && !fields.hasTag(LastPx.FIELD) ? 0 : getTradePrice())
        .setTimeMs(getTimeMs(TransactTime.FIELD));
    if (isAmendment()) {
      if (isTradeCapture() && !fields.hasTag(ExecRefID.FIELD)) {
        throw new IllegalArgumentException(
            "TradeReportRefID must name one listed trade or correction with the same"
                + " Account, SecurityID, Side and OrderID");
      }
      builder.setReferenceId(fields.getValue(ExecRefID.FIELD));
    }
    addSpread(builder);
  }

  private void addOrderId(OrderReport.Builder builder) {
    if (getVenueOrderId() != 0) {
      builder.setVenueOrderId(fields.getValue(OrderID.FIELD));
    }
  }

  private void addSpread(OrderReport.Builder builder) {
    if (isLeg()) {
      builder.setLeg(findQuantity(OrderQty.FIELD));
    } else if (isSummary()) {
      int legCount = fields.hasTag(NoLegs.FIELD) ? Math.toIntExact(getNumber(NoLegs.FIELD, 0)) : 0;
      builder.setSummary(legCount, findQuantity(OrderQty.FIELD));
    }
  }

  boolean isTradeCapture() {
    return MsgType.TRADE_CAPTURE_REPORT.equals(fields.findValue(MsgType.FIELD));
  }

  boolean isResent() {
    return fields.isFlagSet(PossResend.FIELD);
  }

  /** Returns 0 if the tag is absent. */
  private long findQuantity(int tag) {
    return fields.hasTag(tag) ? getQuantity(tag) : 0;
  }

  private long getQuantity(int tag) {
    return getNumber(tag, Firm.getQuantityDecimalPlaces(findInstrument()));
  }

  private long findInstrument() {
    return fields.hasTag(SecurityID.FIELD) ? getInstrument() : orderInstrument;
  }

  private long getNumber(int tag, int decimalPlaces) {
    BigDecimal number = fields.getDecimal(tag);
    if (number.signum() < 0 || number.stripTrailingZeros().scale() > decimalPlaces) {
      throw new IllegalArgumentException(
          "tag=%d value=%s must not be negative, and have at most %d decimal places"
              .formatted(tag, number, decimalPlaces));
    }
    return number.movePointRight(decimalPlaces).longValueExact();
  }

  /** It is rounded, because a finer price must still be booked. */
  private long getPrice(int tag) {
    return fields
        .getDecimal(tag)
        .movePointRight(Firm.getPriceDecimalPlaces(findInstrument()))
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }
}
