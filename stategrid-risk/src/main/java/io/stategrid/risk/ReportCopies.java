package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.Value;
import org.jspecify.annotations.Nullable;

/** Lets only the first of the sessions that receive an execution change the position. */
final class ReportCopies {
  /**
   * The report that booked an execution. The row key is {@link ReportArguments#sharedId}. A row
   * whose key also has a session id holds only the {@code sequence} of which that session has had a
   * copy. Further rows are those of {@link UnmatchedTrades} and of {@link #replaceQuantity}.
   *
   * @param sessionId 0 for a call of the trade processor
   * @param reserved whether its session placed the order
   * @param sequence the book's update counter at that report
   * @param quantity an amended trade's signed quantity in its position
   * @param venueOrderId the {@link ReportArguments#venueOrderId} of an unmatched trade, or 0
   */
  record FirstReport(
      long sessionId,
      int tradeDay,
      boolean dropCopy,
      boolean reserved,
      long sequence,
      long quantity,
      long venueOrderId) {
    boolean hasOtherOrderId(long otherId) {
      return venueOrderId != 0 && otherId != 0 && venueOrderId != otherId;
    }

    boolean hasOrderId(long otherId) {
      return venueOrderId != 0 && venueOrderId == otherId;
    }

    /** Compares an unmatched trade with another one, if neither is marked as a drop copy. */
    boolean canBeSameTrade(int otherDay, long otherOrderId, boolean isOtherReserved) {
      return tradeDay == otherDay
          && !hasOtherOrderId(otherOrderId)
          && !(reserved && isOtherReserved);
    }
  }

  static final Table<FirstReport> TABLE =
      Table.ofReplicasOnly("risk.report_copies", FirstReport.class, OrderState.CLOSED_RETENTION);

  private static final Schema<FirstReport> SCHEMA = TABLE.getSchema();
  private static final LongField<FirstReport> SESSION_ID = SCHEMA.getLongField("sessionId");
  private static final IntField<FirstReport> TRADE_DAY = SCHEMA.getIntField("tradeDay");
  private static final BooleanField<FirstReport> DROP_COPY = SCHEMA.getBooleanField("dropCopy");
  private static final BooleanField<FirstReport> RESERVED = SCHEMA.getBooleanField("reserved");
  private static final LongField<FirstReport> SEQUENCE = SCHEMA.getLongField("sequence");
  private static final LongField<FirstReport> QUANTITY = SCHEMA.getLongField("quantity");

  private ReportCopies() {}

  /**
   * Records an amendment of the trade that was booked at {@code tradeSequence}, and returns the
   * quantity that it replaces. That is {@code knownQuantity} unless the caller has missed an
   * amendment that another session or processor has applied.
   */
  static long replaceQuantity(
      ProcessorContext context,
      long instrument,
      long tradeSequence,
      long knownQuantity,
      long newQuantity) {
    if (tradeSequence == 0) {
      return knownQuantity;
    }
    Row<FirstReport> row =
        context.getRow(TABLE, StringKeys.formatKey(tradeSequence).append(' ').append(instrument));
    long quantity = row.exists() ? row.getLong(QUANTITY) : knownQuantity;
    row.setLong(QUANTITY, newQuantity);
    return quantity;
  }

  /** Returns the update in which another session's report booked this execution. */
  static long getSequence(ProcessorContext context, Value<ReportArguments> report) {
    return StringKeys.getRow(context, TABLE, report, ReportArguments.SHARED_ID).getLong(SEQUENCE);
  }

  /**
   * Returns {@code APPLIED} if this report must change the position, {@code DUPLICATE} if another
   * session's has, and {@code EXECUTION_ID_REUSED} if that cannot be decided.
   */
  static RiskStatus claimExecution(
      ProcessorContext context,
      Value<ReportArguments> report,
      @Nullable Row<OrderState> order,
      long sequence) {
    if (report.getLength(ReportArguments.SHARED_ID) == 0) {
      return RiskStatus.APPLIED;
    }
    Row<FirstReport> first = StringKeys.getRow(context, TABLE, report, ReportArguments.SHARED_ID);
    long sessionId = report.getLong(ReportArguments.SESSION_ID);
    int tradeDay = report.getInt(ReportArguments.TRADE_DAY);
    boolean isDropCopy = report.getBoolean(ReportArguments.DROP_COPY);
    boolean isReserved = order != null && order.getBoolean(OrderState.RESERVED);
    long venueOrderId = report.getLong(ReportArguments.VENUE_ORDER_ID);
    Row<FirstReport> unmatched = UnmatchedTrades.findRow(context, report);
    if (unmatched != null && unmatched.exists()) {
      // The trade processor has booked the trade under another session's id.
      if (!first.exists()
          && !unmatched.getBoolean(DROP_COPY)
          && unmatched.getLong(SESSION_ID) == 0
          && unmatched.getLong(SEQUENCE) != sequence) {
        if (unmatched.getInt(TRADE_DAY) == tradeDay && unmatched.get().hasOrderId(venueOrderId)) {
          first.set(unmatched.get());
        } else if (isDropCopy
            || unmatched.get().canBeSameTrade(tradeDay, venueOrderId, isReserved)) {
          return RiskStatus.EXECUTION_ID_REUSED;
        }
      }
      // After a further copy, the original is still missing.
      if (!isDropCopy || !unmatched.getBoolean(DROP_COPY)) {
        unmatched.delete();
      }
    }
    boolean isOtherSession = first.getLong(SESSION_ID) != sessionId;
    if (first.exists()
        && (isOtherSession || isDropCopy != first.getBoolean(DROP_COPY))
        && !(isReserved && first.getBoolean(RESERVED))) {
      int firstDay = first.getInt(TRADE_DAY);
      // One session may give the trading day, and the other only the calendar day.
      boolean isSameDay =
          firstDay == 0
              || tradeDay == 0
              || Math.abs(firstDay - tradeDay) <= (isOtherSession ? 1 : 0);
      return isSameDay
              && (isDropCopy || first.getBoolean(DROP_COPY))
              && claimCopy(context, report, first.getLong(SEQUENCE))
          ? RiskStatus.DUPLICATE
          : RiskStatus.EXECUTION_ID_REUSED;
    }
    first.setLong(SESSION_ID, sessionId);
    first.setInt(TRADE_DAY, tradeDay);
    first.setBoolean(DROP_COPY, isDropCopy);
    first.setBoolean(RESERVED, isReserved);
    first.setLong(SEQUENCE, sequence);
    if (unmatched != null && (isDropCopy || sessionId != 0)) {
      unmatched.set(
          new FirstReport(sessionId, tradeDay, isDropCopy, isReserved, sequence, 0, venueOrderId));
    }
    return RiskStatus.APPLIED;
  }

  /**
   * Returns false if the report's session has already had its copy of the execution that was booked
   * at {@code sequence}.
   */
  private static boolean claimCopy(
      ProcessorContext context, Value<ReportArguments> report, long sequence) {
    StringBuilder key = StringKeys.copyKey(report, ReportArguments.SHARED_ID);
    Row<FirstReport> copy =
        context.getRow(TABLE, key.append('\0').append(report.getLong(ReportArguments.SESSION_ID)));
    boolean isFirstCopy = !copy.exists() || copy.getLong(SEQUENCE) != sequence;
    copy.setLong(SEQUENCE, sequence);
    return isFirstCopy;
  }
}
