package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import io.stategrid.risk.ReportedExecutions.Booking;

/** Applies an {@link OrderReport} to its position and its order in one update. */
final class ReportProcessor {
  private final ReportedExecutions executions;

  ReportProcessor(ReportedExecutions executions) {
    this.executions = executions;
  }

  void applyReport(
      ProcessorContext context, Value<OrderReport> arguments, Value<ReportOutcome> result) {
    OrderReport report = arguments.get();
    if (report.copy()) {
      result.set(new ReportOutcome(applyCopy(context, report), false, false));
      return;
    }
    checkReport(context, report);
    String orderId = report.orderId();
    Row<BookSource> source = BookSources.getSource(context, report.source());
    RiskStatus numberStatus = advanceNumber(source, report);
    if (numberStatus != RiskStatus.APPLIED) {
      result.set(createOutcome(context, source, orderId, numberStatus));
      return;
    }
    if (context.isRowMemoryLow() && !orderId.isEmpty()) {
      OrderRows.exemptIfGranted(context, OrderRows.getState(context, orderId));
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long sequence = BookRows.getSequence(BookRows.getExposureRow(context), limit) + 1;
    boolean wasHalted = limit.getBoolean(BookLimit.HALTED);
    Booking booking =
        report.isExecution()
            ? executions.bookExecution(context, source, report, sequence)
            : new Booking(RiskStatus.APPLIED, 0);
    if (report.isExecution() && booking.status() == RiskStatus.APPLIED) {
      PendingCopies.removeCopy(context, report);
    }
    RiskStatus status =
        report.statementId() == 0
            ? applyLiveReport(context, source, report, booking)
            : applyEntry(context, source, report, booking);
    if (report.leg()
        && report.isAmendment()
        && booking.status() == RiskStatus.APPLIED
        && booking.quantity() != 0
        && SpreadLegs.isRecent(context, report)) {
      // A statement may fall between the amendments too.
      SpreadLegs.countLeg(context, "amendments#", report.toBuilder().setLeg(0).build(), 0);
    }
    if (hasUnknownValue(context, report)) {
      BookRows.haltBook(context);
    }
    if (status == RiskStatus.APPLIED && limit.exists()) {
      BookRows.writeLimitSequence(limit, sequence);
    }
    boolean hasHalted = limit.getBoolean(BookLimit.HALTED) != wasHalted;
    result.set(createOutcome(context, source, orderId, hasHalted ? RiskStatus.HALTED : status));
  }

  /** Tells what {@link #applyReport} would do with a statement's entry, and writes nothing. */
  void checkEntry(
      ProcessorContext context, Value<OrderReport> arguments, Value<EntryCheck> result) {
    OrderReport entry = arguments.get();
    checkReport(context, entry);
    result.set(
        entry.isExecution()
            ? executions.checkExecution(
                context, BookSources.getSource(context, entry.source()), entry)
            : new EntryCheck(RiskStatus.APPLIED, false, 0));
    context.reject();
  }

  private RiskStatus applyCopy(ProcessorContext context, OrderReport copy) {
    if (copy.number() == 0) {
      return executions.compareCopy(context, copy);
    }
    RiskStatus status = advanceNumber(BookSources.getSource(context, copy.source()), copy);
    if (status == RiskStatus.APPLIED) {
      status = executions.compareCopy(context, copy);
    }
    if (status == RiskStatus.UNKNOWN_TRADE) {
      PendingCopies.addCopy(context, copy);
    }
    return status;
  }

  private static void checkReport(ProcessorContext context, OrderReport report) {
    String orderId = report.orderId();
    if (!orderId.isEmpty() && !BookSources.isOwner(context, report.source(), orderId)) {
      throw new IllegalArgumentException(
          "orderId=%s must start with source=%s and / or #, and with no longer name of a source"
              .formatted(orderId, report.source()));
    }
    if (!Valuation.knowsTerms(context, report.instrument())) {
      // An accepted loss has removed them. The sender suspends its source, as for any invalid
      // report.
      throw new IllegalArgumentException(
          "the book lacks the terms of instrument=" + report.instrument());
    }
  }

  private static ReportOutcome createOutcome(
      ProcessorContext context, Row<BookSource> source, String orderId, RiskStatus status) {
    return new ReportOutcome(
        status,
        !orderId.isEmpty() && context.getRow(OpenOrder.TABLE, orderId).exists(),
        source.getBoolean(BookSource.SUSPENDED));
  }

  /** Keeps a close or a confirmation behind its order's fills, whichever of them is repeated. */
  private static RiskStatus advanceNumber(Row<BookSource> source, OrderReport report) {
    if (report.number() == 0) {
      return RiskStatus.APPLIED;
    }
    boolean isSameWriter = source.getLong(BookSource.REPORT_WRITER_ID) == report.writerId();
    long lastNumber = isSameWriter ? source.getLong(BookSource.REPORT_NUMBER) : 0;
    if (report.number() <= lastNumber) {
      return RiskStatus.DUPLICATE;
    }
    if (report.awaitsPrevious() && report.number() != lastNumber + 1) {
      return RiskStatus.OUT_OF_ORDER;
    }
    source.setLong(BookSource.REPORT_WRITER_ID, report.writerId());
    source.setLong(BookSource.REPORT_NUMBER, report.number());
    return RiskStatus.APPLIED;
  }

  /** Returns whether the order works with neither a price nor a mark. */
  private static boolean hasUnknownValue(ProcessorContext context, OrderReport report) {
    return !report.isExecution()
        && report.orderPrice() == 0
        && context.getRow(OpenOrder.TABLE, report.orderId()).getLong(OpenOrder.PRICE) == 1
        && context.getRow(Position.TABLE, report.instrument()).getLong(Position.MARK_PRICE) == 0;
  }

  private static RiskStatus applyLiveReport(
      ProcessorContext context, Row<BookSource> source, OrderReport report, Booking booking) {
    RiskStatus status = booking.status();
    boolean isSettled = status == RiskStatus.APPLIED || status == RiskStatus.DUPLICATE;
    long leadMs = report.timeMs() - context.getWallTimeMs();
    if (leadMs > source.getLong(BookSource.CLOCK_LEAD_MS)
        && leadMs <= TradeTimes.CLOCK_TOLERANCE_MS) {
      source.setLong(BookSource.CLOCK_LEAD_MS, leadMs);
    }
    if (report.orderId().isEmpty()) {
      isSettled = status == RiskStatus.DUPLICATE;
    } else if (status == RiskStatus.DUPLICATE) {
      isSettled =
          ReportedOrders.applyDuplicate(context, source, report, booking.isFirstLiveReport());
    } else if (isSettled) {
      Row<OrderState> order = OrderRows.getState(context, report.orderId());
      isSettled = ReportedOrders.applyReport(context, source, order, report, booking.quantity());
      OrderRows.saveState(context, report.orderId(), order);
    }
    if (isSettled) {
      return status;
    }
    BookSources.suspendSource(context, source, context.getWallTimeMs());
    return report.type() == ReportType.REJECTION ? RiskStatus.ORDER_WORKING : status;
  }

  private static boolean isLegOfUnknownOrder(ProcessorContext context, OrderReport entry) {
    return entry.leg()
        && entry.type() == ReportType.TRADE
        && entry.venueOrderId() != 0
        && SpreadLegs.isRecent(context, entry)
        && (entry.orderId().isEmpty()
            || OrderRows.getState(context, entry.orderId()).getInt(OrderState.SIDE) == 0);
  }

  /** A stale statement still applies, so that the next one has less to do. */
  private static RiskStatus applyEntry(
      ProcessorContext context, Row<BookSource> source, OrderReport entry, Booking booking) {
    boolean isSuspended = source.getBoolean(BookSource.SUSPENDED);
    if (booking.status() == RiskStatus.DUPLICATE && booking.quantity() != 0 && isSuspended) {
      Row<OrderState> order = OrderRows.getState(context, entry.orderId());
      StatementOrders.addExecution(context, source, order, entry, booking.quantity());
      OrderRows.saveState(context, entry.orderId(), order);
      BookRows.incrementSequence(context);
    }
    if (booking.status() != RiskStatus.APPLIED || !(isSuspended || entry.isExecution())) {
      return booking.status();
    }
    if (!isSuspended) {
      // The statement that has resumed the source lacked this execution.
      BookSources.suspendSource(context, source, 0);
    }
    if (isLegOfUnknownOrder(context, entry)) {
      // The statement may fall between the legs.
      SpreadLegs.countLeg(context, "legs#", entry, booking.quantity());
    } else if (!entry.orderId().isEmpty()) {
      Row<OrderState> order = OrderRows.getState(context, entry.orderId());
      if (entry.isExecution()) {
        StatementOrders.addExecution(context, source, order, entry, booking.quantity());
        SpreadLegs.addReport(context, order, entry, booking.quantity());
      } else {
        StatementOrders.applyListedOrder(context, source, order, entry);
      }
      OrderRows.saveState(context, entry.orderId(), order);
    }
    return RiskStatus.APPLIED;
  }
}
