package io.stategrid.risk;

import static io.stategrid.risk.Allowance.CONSUMED;
import static io.stategrid.risk.Allowance.GRANTED;
import static io.stategrid.risk.Allowance.RECORDED_COUNT;
import static io.stategrid.risk.Allowance.RETURNED;
import static io.stategrid.risk.Allowance.STATE;

import io.stategrid.Limits;
import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import io.stategrid.risk.Allowance.State;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The owner's side of allowances. Each update is safe to repeat, and to apply late. */
final class AllowanceProcessors {
  /**
   * A holder's totals, and its oldest unacknowledged records.
   *
   * @param grantedTotal what the holder knows to be granted
   * @param recordedCount the orders that the holder knows to be recorded; {@code records} follow
   * @param last whether the holder accepts no more orders, and has no further record
   * @param positionLimitEpoch the {@link Allowance#positionLimitEpoch} once {@code records} are
   *     stored
   * @param markEpoch the same for {@link Allowance#markEpoch}, or 0
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Report(
      long holderId,
      String holder,
      long grantedTotal,
      long requestedTotal,
      long returnedTotal,
      long recordedCount,
      byte[] records,
      boolean last,
      long positionLimitEpoch,
      long markEpoch) {}

  /**
   * The allowance after a report, and what no copied row shows.
   *
   * @param validityMs for how long no lease of the book's sources expires; 0 while the row memory
   *     is low
   * @param sourceMemberIds the other members on whose leases that depends, as a {@link LongLists}
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Reply(
      State state,
      long grantedTotal,
      long recordedCount,
      long validityMs,
      long lossEpoch,
      long partitionTimeMs,
      long lastRebootTimeMs,
      long wallTimeMs,
      byte[] sourceMemberIds) {}

  enum Action {
    REVOKE,
    /** Stores working orders, under the conditions of a release. */
    ADD_ORDERS,
    RELEASE,

    /** Releases only if a statement has stored the working orders, or if there can be none. */
    RELEASE_WITHOUT_ORDERS
  }

  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Command(Action action, long holderId, byte[] records) {}

  private static final int MAX_RECORDS_WRITE_LENGTH = Limits.MAX_UPDATE_LENGTH - 2048;

  static final long MAX_VALIDITY_MS = 5000;

  static final Processor<Report, Reply> REPORT =
      Processor.of(
              "risk.report_allowance",
              1,
              Report.class,
              Reply.class,
              AllowanceProcessors::applyReport)
          .withReusedHandles()
          .withoutMemoryLimit();

  static final Processor<Command, ChangeResult> COMMAND =
      Processor.of(
              "risk.change_allowance",
              1,
              Command.class,
              ChangeResult.class,
              AllowanceProcessors::applyCommand)
          .withoutMemoryLimit();

  private AllowanceProcessors() {}

  private static void applyReport(
      ProcessorContext context, Value<Report> arguments, Value<Reply> result) {
    Report report = arguments.get();
    Row<Allowance> row = context.getRow(Allowance.TABLE, report.holderId());
    if (BookControls.getRow(context).exists()
        && (row.exists()
            || !context.getRow(Allowance.TOMBSTONE_TABLE, report.holderId()).exists())) {
      Allowance before = row.get();
      updateAllowance(context, row, report);
      saveChange(context, before, row);
    }
    result.set(
        new Reply(
            row.exists() ? row.getEnum(STATE) : State.ENDED,
            row.getLong(GRANTED),
            row.getLong(RECORDED_COUNT),
            Math.min(
                context.isRowMemoryLow() ? 0 : MAX_VALIDITY_MS,
                BookSources.getRemainingLeaseMs(context, BookRows.getLimitRow(context))),
            context.getLossEpoch(),
            context.getPartitionTimeMs(),
            context.getLastRebootTimeMs(),
            context.getWallTimeMs(),
            LongLists.encodeList(
                BookSources.listLeaseMembers(context).stream()
                    .filter(memberId -> memberId != context.getCallerMemberId())
                    .toList())));
  }

  private static void updateAllowance(ProcessorContext context, Row<Allowance> row, Report report) {
    boolean isNew = !row.exists();
    if (isNew) {
      Row<BookControls> controls = BookControls.getRow(context);
      row.set(
          new Allowance(
              report.holder(),
              State.ACTIVE,
              0,
              0,
              0,
              0,
              context.getLossEpoch(),
              0,
              controls.getLong(BookControls.POSITION_LIMIT_EPOCH),
              controls.getLong(BookControls.MARK_EPOCH)));
    }
    if (row.getLong(GRANTED) - report.grantedTotal() < 0
        || (isNew && report.grantedTotal() != 0)
        || row.getLong(RECORDED_COUNT) < report.recordedCount()) {
      revokeAllowance(context, row);
      row.setEnum(STATE, State.LOST);
    } else if (row.getLong(Allowance.LOSS_EPOCH) != context.getLossEpoch()) {
      revokeAllowance(context, row);
    }
    if (row.getEnum(STATE) == State.LOST) {
      return;
    }
    boolean isComplete = storeRecords(context, row, report);
    if (isComplete && row.getEnum(STATE) == State.ACTIVE) {
      raiseEpoch(row, Allowance.POSITION_LIMIT_EPOCH, report.positionLimitEpoch());
      raiseEpoch(row, Allowance.MARK_EPOCH, report.markEpoch());
    }
    if (report.returnedTotal() - row.getLong(RETURNED) > 0) {
      row.setLong(RETURNED, report.returnedTotal());
    }
    long requestedAmount = report.requestedTotal() - row.getLong(GRANTED);
    if (report.last() && isComplete) {
      endAllowance(context, row);
    } else if (requestedAmount > 0 && row.getEnum(STATE) == State.ACTIVE) {
      // This update's charges still count twice, which errs on the safe side.
      row.setLong(
          GRANTED, row.getLong(GRANTED) + Math.min(requestedAmount, getGrantableAmount(context)));
    }
  }

  /** Returns false if the records do not fit one update. The next report repeats the rest. */
  private static boolean storeRecords(ProcessorContext context, Row<Allowance> row, Report report) {
    long number = report.recordedCount();
    int length = 0;
    Set<Long> instruments = new HashSet<>();
    for (OrderRecord record : OrderRecord.decodeRecords(report.records())) {
      if (++number > row.getLong(RECORDED_COUNT)) {
        length += record.estimateWriteLength(context, report.holder(), instruments);
        if (length > MAX_RECORDS_WRITE_LENGTH) {
          return false;
        }
        record.storeAcceptedOrder(context, report.holder(), report.holderId(), number);
        row.setLong(RECORDED_COUNT, number);
        row.setLong(CONSUMED, row.getLong(CONSUMED) + record.chargedAmount());
      }
    }
    return true;
  }

  private static void raiseEpoch(Row<Allowance> row, LongField<Allowance> field, long epoch) {
    if (epoch > row.getLong(field)) {
      row.setLong(field, epoch);
    }
  }

  private static long getGrantableAmount(ProcessorContext context) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    Row<BookControls> controls = BookControls.getRow(context);
    boolean isGranting =
        controls.getBoolean(BookControls.NEEDS_VERIFICATION)
            && LimitProcessors.checkBook(context, limit) == RiskStatus.APPLIED
            && HaltProcessor.checkBookHalts(context, false) == RiskStatus.APPLIED;
    return isGranting
        ? MarkRises.discountHeadroom(
            Math.max(
                0, WorstCases.computeHeadroom(BookRows.getExposureRow(context), limit, controls)),
            controls.getDouble(BookControls.ALLOWANCE_RISE))
        : 0;
  }

  private static void applyCommand(
      ProcessorContext context, Value<Command> arguments, Value<ChangeResult> result) {
    Command command = arguments.get();
    Row<Allowance> row = context.getRow(Allowance.TABLE, command.holderId());
    Allowance before = row.get();
    RiskStatus status = row.exists() ? RiskStatus.APPLIED : RiskStatus.NO_ALLOWANCE;
    if (row.exists() && command.action() == Action.REVOKE) {
      revokeAllowance(context, row);
    } else if (row.exists()) {
      status = releaseAllowance(context, row, command);
    }
    saveChange(context, before, row);
    result.set(new ChangeResult(status));
  }

  private static RiskStatus releaseAllowance(
      ProcessorContext context, Row<Allowance> row, Command command) {
    Allowance allowance = row.get();
    if (allowance.state() == State.ACTIVE) {
      return RiskStatus.ORDER_WORKING;
    }
    Row<BookSource> source = context.getRow(BookSource.TABLE, allowance.holder());
    if (source.exists()
        && (source.getBoolean(BookSource.SUSPENDED)
            || source.getLong(BookSource.STATEMENT_ID) == allowance.revokedStatementId())) {
      return RiskStatus.STALE_STATEMENT;
    }
    if (command.action() == Action.RELEASE_WITHOUT_ORDERS
        && !source.exists()
        && allowance.getHeldAmount() > 0) {
      return RiskStatus.ALLOWANCE_UNCONFIRMED;
    }
    List<OrderRecord> records = OrderRecord.decodeRecords(command.records());
    records.forEach(record -> record.storeListedOrder(context));
    if (command.action() != Action.ADD_ORDERS) {
      endAllowance(context, row);
    }
    BookRows.incrementSequence(context);
    return RiskStatus.APPLIED;
  }

  private static void revokeAllowance(ProcessorContext context, Row<Allowance> row) {
    if (row.getEnum(STATE) == State.ACTIVE) {
      row.setEnum(STATE, State.REVOKED);
      row.setLong(
          Allowance.REVOKED_STATEMENT_ID,
          context.getRow(BookSource.TABLE, row.get().holder()).getLong(BookSource.STATEMENT_ID));
    }
  }

  private static void endAllowance(ProcessorContext context, Row<Allowance> row) {
    context.getRow(Allowance.TOMBSTONE_TABLE, row.getLongKey()).set(new Allowance.Tombstone(true));
    row.delete();
  }

  /** Keeps {@link BookControls#allowanceAmount} at the sum of the held amounts. */
  private static void saveChange(ProcessorContext context, Allowance before, Row<Allowance> row) {
    Allowance after = row.get();
    if (!after.equals(before)) {
      Row<BookControls> controls = BookControls.getRow(context);
      OpenAmounts.addValue(
          controls, BookControls.ALLOWANCE_AMOUNT, after.getHeldAmount() - before.getHeldAmount());
      OpenAmounts.addValue(
          controls,
          BookControls.OUTDATED_ALLOWANCE_AMOUNT,
          getOutdatedAmount(controls, after) - getOutdatedAmount(controls, before));
      BookRows.incrementSequence(context);
    }
    MarkRises.followAllowance(BookControls.getRow(context), before, after);
  }

  private static long getOutdatedAmount(Row<BookControls> controls, Allowance allowance) {
    return allowance.positionLimitEpoch() < controls.getLong(BookControls.POSITION_LIMIT_EPOCH)
        ? allowance.getHeldAmount()
        : 0;
  }
}
