package io.stategrid.fix;

import static io.stategrid.risk.ReportArguments.UNREPORTED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Limits;
import io.stategrid.risk.ReportArguments;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.AvgPx;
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
import quickfix.field.MultiLegReportingType;
import quickfix.field.NoLegs;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.SecurityID;
import quickfix.field.SendingTime;
import quickfix.field.Side;
import quickfix.field.Text;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;

/**
 * Reads an ExecutionReport in the risk model's terms. Adapt it to the venue. A value that cannot be
 * read throws an {@link IllegalArgumentException} or an {@link ArithmeticException}.
 */
record VenueReport(FixFields fields) {
  private static final int MIN_LEG_COUNT = 2;

  /** The risk model appends a separator, the side and the instrument to the id of a further leg. */
  private static final int MAX_EXECUTION_ID_LENGTH = Limits.MAX_KEY_LENGTH - 22;

  /** Also reads the codes of FIX 4.2, which some venues keep. */
  ReportType getType() {
    char transactionType = fields.getCode(ExecTransType.FIELD);
    char type = fields.getValue(ExecType.FIELD).charAt(0);
    if (type == ExecType.TRADE_CANCEL || transactionType == ExecTransType.CANCEL) {
      return ReportType.BUST;
    }
    if (type == ExecType.TRADE_CORRECT || transactionType == ExecTransType.CORRECT) {
      return ReportType.CORRECTION;
    }
    if (isStatusReply()) {
      return isResent() || fields.isFlagSet(PossDupFlag.FIELD)
          ? ReportType.DELAYED_STATUS
          : ReportType.STATUS;
    }
    return switch (type) {
      case ExecType.TRADE, ExecType.PARTIAL_FILL, ExecType.FILL -> ReportType.TRADE;
      case ExecType.REJECTED -> ReportType.REJECTION;
      // Venues produce these outside their matching engines, so a fill can overtake them.
      case ExecType.NEW, ExecType.PENDING_CANCEL, ExecType.PENDING_REPLACE ->
          ReportType.DELAYED_STATUS;
      default -> isResent() ? ReportType.DELAYED_STATUS : ReportType.STATUS;
    };
  }

  /** Returns whether the report is a trade, a bust or a correction. */
  boolean isExecution() {
    ReportType type = getType();
    return type == ReportType.TRADE || type == ReportType.BUST || type == ReportType.CORRECTION;
  }

  /**
   * Returns whether the report is an execution whose result can be uncertain although it applies.
   */
  boolean canBeUncertain() {
    return isExecution() && !isLeg() && (getType() != ReportType.TRADE || isResent());
  }

  boolean isStatusReply() {
    char type = fields.getCode(ExecType.FIELD);
    return type == ExecType.ORDER_STATUS
        || fields.getCode(ExecTransType.FIELD) == ExecTransType.STATUS
        || (type == ExecType.REJECTED
            && (fields.hasTag(OrdStatusReqID.FIELD)
                || hasRejectReason(OrdRejReason.UNKNOWN_ORDER)));
  }

  /** Returns whether the venue has neither accepted nor refused the order yet. */
  boolean isPendingNew() {
    return !isExecution()
        && !hasFills()
        && (fields.getCode(ExecType.FIELD) == ExecType.PENDING_NEW
            || fields.getCode(OrdStatus.FIELD) == OrdStatus.PENDING_NEW);
  }

  /** Returns whether this report or reject message refuses a copy of an order that it has. */
  boolean isDuplicateRejection() {
    String text = Objects.requireNonNullElse(fields.findValue(Text.FIELD), "");
    return hasRejectReason(OrdRejReason.DUPLICATE_ORDER)
        || text.toLowerCase(Locale.ROOT).contains("duplicat")
        || (fields.hasTag(OrdStatus.FIELD)
            && fields.getCode(OrdStatus.FIELD) != OrdStatus.REJECTED);
  }

  /** Returns whether this status reply says that the order is unknown or was rejected. */
  boolean isOrderDenied() {
    return isStatusReply() && fields.getCode(OrdStatus.FIELD) == OrdStatus.REJECTED;
  }

  boolean isLeg() {
    return fields.getCode(MultiLegReportingType.FIELD)
        == MultiLegReportingType.INDIVIDUAL_LEG_OF_A_MULTI_LEG_SECURITY;
  }

  boolean isSummary() {
    return fields.getCode(MultiLegReportingType.FIELD) == MultiLegReportingType.MULTI_LEG_SECURITY;
  }

  boolean hasFills() {
    String quantity = fields.findValue(CumQty.FIELD);
    return quantity != null && new BigDecimal(quantity).signum() != 0;
  }

  /** Returns the Account, or null unless it is a number. */
  @Nullable Long findBook() {
    try {
      return Long.valueOf(fields.getValue(Account.FIELD));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** Returns whether CumQty and LeavesQty are whole numbers or absent. */
  boolean hasReadableTotals() {
    try {
      findQuantity(CumQty.FIELD);
      findQuantity(LeavesQty.FIELD);
      return true;
    } catch (IllegalArgumentException | ArithmeticException _) {
      return false;
    }
  }

  boolean isResent() {
    return fields.isFlagSet(PossResend.FIELD);
  }

  /** Returns whether the report can begin an order: an acknowledgement, or a first fill. */
  boolean isFirstReport() {
    if (isLeg() || !hasReadableTotals()) {
      return false;
    }
    return getType() == ReportType.TRADE
        ? findQuantity(CumQty.FIELD) == findQuantity(LastQty.FIELD)
        : fields.getCode(ExecType.FIELD) == ExecType.NEW
            && !isExecution()
            && !isStatusReply()
            && !hasFills();
  }

  /** Returns whether the order can no longer be filled, at least today. */
  boolean isOrderEnded() {
    return hasReadableTotals() && getLeavesQuantity() == 0;
  }

  /**
   * Returns whether the report names another book, or another instrument or side than the order.
   */
  boolean hasOtherTerms(TrackedOrder order) {
    Long book = findBook();
    return (book != null && book != order.book) || hasOtherInstrumentOrSide(order);
  }

  boolean hasOtherInstrumentOrSide(TrackedOrder order) {
    try {
      return !isLeg()
          && ((fields.hasTag(SecurityID.FIELD) && getInstrument() != order.instrument)
              || (fields.hasTag(Side.FIELD) && isBuy() != order.isBuy));
    } catch (IllegalArgumentException _) {
      // A value that cannot be read does not show another order.
      return false;
    }
  }

  boolean hasInstrumentAndSide(TrackedOrder order) {
    return getInstrument() == order.instrument && isBuy() == order.isBuy;
  }

  /** Returns false if either OrderID is unknown. */
  boolean hasOtherOrderId(TrackedOrder order) {
    long reportedId = getVenueOrderId();
    return reportedId != 0 && order.venueOrderId != 0 && reportedId != order.venueOrderId;
  }

  /** Returns whether the report has one of the ids of {@code leg}, and no other book. */
  boolean isForSpreadOf(TrackedOrder leg) {
    String clientOrderId = leg.clientOrderId;
    boolean hasId =
        (leg.venueOrderId != 0 && leg.venueOrderId == getVenueOrderId())
            || (clientOrderId != null
                && (clientOrderId.equals(fields.findValue(ClOrdID.FIELD))
                    || clientOrderId.equals(fields.findValue(OrigClOrdID.FIELD))));
    return hasId && Objects.requireNonNullElse(findBook(), leg.book) == leg.book;
  }

  boolean isEndedPartlyFilled() {
    return isOrderEnded() && hasFills() && fields.getCode(OrdStatus.FIELD) != OrdStatus.FILLED;
  }

  /** Also recognizes the second reply to a repeated request. */
  boolean hasLegRequestId() {
    String requestId = fields.findValue(OrdStatusReqID.FIELD);
    return requestId != null
        && new OrderKey(requestId.substring(requestId.indexOf('#') + 1), false).isLegKey();
  }

  OrderKey getLegKey() {
    return qualifyKey(getOrderKey()).createLegKey(getInstrument(), isBuy());
  }

  /**
   * Returns this report on a leg, or on its spread, as a summary of one of the {@link LegOrders}.
   *
   * @param legQuantity the leg's total quantity, to which a spread's totals are scaled; or 0
   */
  VenueReport createLegOrderReport(long legQuantity) {
    FixFields legFields =
        fields
            .replaceValue(AvgPx.FIELD, null)
            .replaceValue(
                MultiLegReportingType.FIELD,
                String.valueOf(MultiLegReportingType.MULTI_LEG_SECURITY));
    if (isLeg()) {
      return new VenueReport(legFields);
    }
    long spreadQuantity = computeOrderQuantity(getCumulativeQuantity(), getLeavesQuantity());
    for (int tag : new int[] {CumQty.FIELD, LeavesQty.FIELD}) {
      if (legQuantity > 0 && spreadQuantity > 0 && fields.hasTag(tag)) {
        long quantity = Math.multiplyExact(findQuantity(tag), legQuantity) / spreadQuantity;
        legFields = legFields.replaceValue(tag, Long.toString(quantity));
      }
    }
    return new VenueReport(
        legFields.replaceValue(OrderID.FIELD, null).replaceValue(Price.FIELD, null));
  }

  boolean hasLeaves() {
    return !hasReadableTotals() || getLeavesQuantity() > 0;
  }

  OrderKey getOrderKey() {
    String clientOrderId = fields.findValue(ClOrdID.FIELD);
    return clientOrderId != null
        ? OrderKey.ofClientId(clientOrderId)
        : new OrderKey(fields.getValue(OrderID.FIELD), false);
  }

  /** Returns {@code key} itself if the report has no OrderID. */
  OrderKey qualifyKey(OrderKey key) {
    return getVenueOrderId() == 0 ? key : key.qualifyKey(fields.getValue(OrderID.FIELD));
  }

  /** Returns a digest of the OrderID, or 0 if the venue has not assigned one yet. */
  long getVenueOrderId() {
    String id = fields.findValue(OrderID.FIELD);
    return id == null || id.equals("NONE") || fields.getCode(ExecType.FIELD) == ExecType.PENDING_NEW
        ? 0
        : computeDigest(id).getLeastSignificantBits();
  }

  /** Returns whether the report replaces an order that then works, and is no resend. */
  boolean isCurrentReplacement() {
    return fields.getCode(ExecType.FIELD) == ExecType.REPLACED && !isResent() && hasLeaves();
  }

  /** Returns whether the report is a current replacement or restatement, and the order works. */
  boolean isChangeOfWorkingOrder() {
    return getType() == ReportType.STATUS && !isStatusReply() && hasLeaves();
  }

  /** Returns the ClOrdID that replaces the current one of {@code order}, or null. */
  @Nullable String findNewClientId(TrackedOrder order) {
    String originalId = fields.findValue(OrigClOrdID.FIELD);
    return fields.getCode(ExecType.FIELD) == ExecType.REPLACED
            && originalId != null
            && (!isResent() || originalId.equals(order.clientOrderId))
        ? fields.findValue(ClOrdID.FIELD)
        : null;
  }

  /** Describes an order that the gateway does not know. */
  TrackedOrder createOrder(OrderKey key, long book) {
    TrackedOrder order =
        new TrackedOrder(key, book, getInstrument(), isBuy(), false, TrackedOrder.Stage.SENT);
    order.clientOrderId = fields.findValue(ClOrdID.FIELD);
    return order;
  }

  /**
   * @param reportedKey the key under which the report's own ids find {@code order}
   */
  ReportArguments createArguments(String sessionName, TrackedOrder order, OrderKey reportedKey) {
    ReportType type = getType();
    boolean isExecution = isExecution();
    boolean changesPosition = isExecution && !isSummary();
    // A foreign order's id may now be that of an order with other terms.
    boolean hasOwnTerms = changesPosition || (!order.isOwn && isFirstReport());
    long instrument =
        hasOwnTerms && (isLeg() || fields.hasTag(SecurityID.FIELD))
            ? getInstrument()
            : order.instrument;
    boolean isBuy = (hasOwnTerms && (isLeg() || fields.hasTag(Side.FIELD))) ? isBuy() : order.isBuy;
    long tradeQuantity = isExecution ? findQuantity(LastQty.FIELD) : UNREPORTED;
    if (changesPosition
        && type != ReportType.BUST
        && !(fields.hasTag(LastQty.FIELD) && fields.hasTag(LastPx.FIELD))) {
      throw new IllegalArgumentException("a trade must have LastQty and LastPx");
    }
    boolean hasTotals = hasReadableTotals();
    long cumulativeQuantity = hasTotals ? getCumulativeQuantity() : UNREPORTED;
    long leavesQuantity = hasTotals ? getLeavesQuantity() : UNREPORTED;
    long tradePrice = findPrice(LastPx.FIELD);
    String orderId = order.key.formatRowKey(sessionName);
    String clientOrderId = Objects.requireNonNullElse(order.clientOrderId, "");
    // A leg may have an OrderID of its own, and then finds a qualified key only while it is open.
    OrderKey scopeKey =
        isLeg() && order.key.isQualifiedKeyOf(clientOrderId)
            ? OrderKey.ofClientId(clientOrderId)
            : order.key;
    String scope =
        scopeKey.formatRowKey(sessionName) + "\u0001" + (changesPosition ? instrument : "");
    String unchangedId = order.key.isClientId() ? "" : clientOrderId;
    boolean isAmendment = isExecution && type != ReportType.TRADE;
    return new ReportArguments(
        type,
        instrument,
        isBuy,
        isSummary(),
        tradeQuantity,
        tradePrice,
        findTradeDay(),
        fields.hasTag(Price.FIELD) ? findPrice(Price.FIELD) : isExecution ? tradePrice : 0,
        computeOrderQuantity(cumulativeQuantity, leavesQuantity),
        cumulativeQuantity,
        leavesQuantity,
        orderId,
        computeReportId(scope),
        isAmendment ? computeId(scope, fields.getValue(ExecRefID.FIELD)) : "",
        changesPosition ? formatExecutionId(sessionName, ExecID.FIELD) : "",
        changesPosition ? formatExecutionId(sessionName, ExecRefID.FIELD) : "",
        isLeg(),
        isSummary() && !order.key.isLegKey()
            ? Math.toIntExact(Math.max(MIN_LEG_COUNT, findQuantity(NoLegs.FIELD)))
            : 0,
        isResent(),
        isDoneForDay(),
        !fields.hasTag(TradeDate.FIELD),
        getVenueOrderId(),
        Objects.requireNonNullElse(findNewClientId(order), unchangedId),
        reportedKey.equals(order.key) ? "" : reportedKey.formatRowKey(sessionName),
        changesPosition
            ? computeSharedId(instrument, isBuy, cumulativeQuantity, tradeQuantity)
            : "",
        computeDigest(sessionName).getLeastSignificantBits(),
        fields.isFlagSet(CopyMsgIndicator.FIELD),
        findAveragePrice());
  }

  @Override
  public String toString() {
    return fields.toString();
  }

  /**
   * An ExecID is qualified by its order and instrument, not by a date: venues use one again on the
   * next day and for each leg, while a resend or a bust may come days after the trade.
   */
  private String computeReportId(String scope) {
    ReportType type = getType();
    if (type == ReportType.TRADE
        || (type == ReportType.CORRECTION
            && !fields.getValue(ExecID.FIELD).equals(fields.findValue(ExecRefID.FIELD)))) {
      return computeId(scope, fields.getValue(ExecID.FIELD));
    }
    return isStatusReply() && !isExecution() ? "" : computeContentId(scope);
  }

  /** Other reports often share an ExecID, with each other or with a trade. */
  private String computeContentId(String scope) {
    StringBuilder content = new StringBuilder();
    for (int tag :
        new int[] {
          ExecID.FIELD,
          ExecRefID.FIELD,
          ExecType.FIELD,
          ExecTransType.FIELD,
          OrdStatus.FIELD,
          CumQty.FIELD,
          LeavesQty.FIELD,
          LastQty.FIELD
        }) {
      content.append('\u0001').append(fields.findValue(tag));
    }
    if (!isExecution()) {
      // An order may be restated each day, or replaced back, with the same ExecID.
      for (int tag : new int[] {TradeDate.FIELD, TransactTime.FIELD, ClOrdID.FIELD, Price.FIELD}) {
        content.append('\u0001').append(fields.findValue(tag));
      }
    }
    return computeId(scope, content.toString());
  }

  /** Leaves out what a drop copy may change, such as the ClOrdID and the times. */
  private String computeSharedId(
      long instrument, boolean isBuy, long cumulativeQuantity, long tradeQuantity) {
    List<Object> content =
        List.of(
            getType(),
            getVenueOrderId(),
            instrument,
            isBuy,
            cumulativeQuantity,
            tradeQuantity,
            findPrice(LastPx.FIELD));
    return computeId(
        content.toString(),
        fields.findValue(ExecID.FIELD) + "\u0001" + fields.findValue(ExecRefID.FIELD));
  }

  /** A digest keeps the row key short, however long the venue's ids are. */
  private static String computeId(String scope, String id) {
    return computeDigest(scope + "\u0001" + id).toString();
  }

  private static UUID computeDigest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }

  /** Returns the id under which stored data has the executions that the trade processor booked. */
  private String formatExecutionId(String sessionName, int tag) {
    String id = fields.findValue(tag);
    String date = Objects.requireNonNullElse(fields.findValue(TradeDate.FIELD), "");
    String executionId = sessionName + "/" + date + "/" + id;
    return id == null || executionId.getBytes(UTF_8).length > MAX_EXECUTION_ID_LENGTH
        ? ""
        : executionId;
  }

  /** The rejection of an order that the venue no longer knows says nothing about its fills. */
  private long getCumulativeQuantity() {
    return fields.getCode(OrdStatus.FIELD) == OrdStatus.REJECTED && !hasFills()
        ? UNREPORTED
        : findQuantity(CumQty.FIELD);
  }

  private boolean isDoneForDay() {
    char status = fields.getCode(OrdStatus.FIELD);
    return status == OrdStatus.DONE_FOR_DAY || status == OrdStatus.CALCULATED;
  }

  private long getLeavesQuantity() {
    return switch (fields.getCode(OrdStatus.FIELD)) {
      case OrdStatus.CANCELED, OrdStatus.REJECTED, OrdStatus.EXPIRED -> 0;
      case OrdStatus.FILLED -> Math.max(0, findQuantity(LeavesQty.FIELD));
      default -> isDoneForDay() ? 0 : findQuantity(LeavesQty.FIELD);
    };
  }

  private long computeOrderQuantity(long cumulativeQuantity, long leavesQuantity) {
    if (cumulativeQuantity == UNREPORTED) {
      return UNREPORTED;
    }
    return leavesQuantity > 0 || fields.getCode(OrdStatus.FIELD) == OrdStatus.FILLED
        ? Math.addExact(cumulativeQuantity, leavesQuantity)
        : findQuantity(OrderQty.FIELD);
  }

  /** Returns 0 if there is none. An application-level resend may have new times. */
  int findTradeDay() {
    String date = fields.findValue(TradeDate.FIELD);
    if (date == null && !isResent()) {
      int sendingTag =
          fields.isFlagSet(PossDupFlag.FIELD) ? OrigSendingTime.FIELD : SendingTime.FIELD;
      date = fields.findValue(fields.hasTag(TransactTime.FIELD) ? TransactTime.FIELD : sendingTag);
    }
    try {
      return date == null || date.length() < 8
          ? 0
          : (int)
              LocalDate.parse(date.substring(0, 8), DateTimeFormatter.BASIC_ISO_DATE).toEpochDay();
    } catch (DateTimeParseException _) {
      return 0;
    }
  }

  private long getInstrument() {
    return Long.parseLong(fields.getValue(SecurityID.FIELD));
  }

  private boolean isBuy() {
    return switch (fields.getCode(Side.FIELD)) {
      case Side.BUY, Side.BUY_MINUS -> true;
      case Side.SELL, Side.SELL_PLUS, Side.SELL_SHORT, Side.SELL_SHORT_EXEMPT -> false;
      default ->
          throw new IllegalArgumentException(
              "Side=" + fields.findValue(Side.FIELD) + " must be a buy or a sell");
    };
  }

  private long findQuantity(int tag) {
    String value = fields.findValue(tag);
    if (value == null) {
      return UNREPORTED;
    }
    long quantity = new BigDecimal(value).longValueExact();
    if (quantity < 0) {
      throw new IllegalArgumentException(
          "tag=" + tag + " value=" + value + " must not be negative");
    }
    return quantity;
  }

  /** Returns 0 if it is absent. It is rounded, because a finer price must still be booked. */
  private long findPrice(int tag) {
    String value = fields.findValue(tag);
    return value == null
        ? 0
        : new BigDecimal(value)
            .movePointRight(RiskModel.DECIMAL_PLACES)
            .setScale(0, RoundingMode.HALF_EVEN)
            .longValueExact();
  }

  /** Returns 0 unless AvgPx is readable, because an execution is booked without it. */
  private long findAveragePrice() {
    try {
      return findPrice(AvgPx.FIELD);
    } catch (IllegalArgumentException | ArithmeticException _) {
      return 0;
    }
  }

  private boolean hasRejectReason(int reason) {
    return Integer.toString(reason).equals(fields.findValue(OrdRejReason.FIELD));
  }
}
