package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.time.Duration;

/** Marks and fills. Each writes two copied rows: the position and the book's exposure. */
final class PositionProcessors {
  /** For a processor that does not know the retention: any declared one is at least this long. */
  static final Table<Execution> READ_ONLY_TABLE = Execution.createTable(Duration.ofMillis(1));

  private final Table<Execution> executionTable;

  // Several grids in one JVM run the same processors, each on its own thread.
  @SuppressWarnings("ThreadLocalUsage") // The set depends on this model's retention.
  private final ThreadLocal<ExecutionIds> executionIds;

  PositionProcessors(Duration executionRetention) {
    Table<Execution> table = Execution.createTable(executionRetention);
    executionTable = table;
    executionIds = ThreadLocal.withInitial(() -> new ExecutionIds(table));
  }

  Table<Execution> getExecutionTable() {
    return executionTable;
  }

  static void applyMark(
      ProcessorContext context, Value<MarkArguments> arguments, Value<RiskResult> result) {
    long instrument = arguments.getLong(MarkArguments.INSTRUMENT);
    Firm.checkScale(instrument, arguments.getBoolean(MarkArguments.USES_INSTRUMENT_SCALE));
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    long markTime = arguments.getLong(MarkArguments.MARK_TIME);
    if (markTime < 0) {
      throw new IllegalArgumentException("markTime=" + markTime + " must not be negative");
    }
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status =
        markPosition(
            context, position, exposure, limit, arguments.getLong(MarkArguments.PRICE), markTime);
    BookRows.reportPosition(position, result);
    BookRows.finishUpdate(context, status, exposure, limit, result);
  }

  /** Applies a tick, or returns why the caller must reject it. */
  static RiskStatus markPosition(
      ProcessorContext context,
      Row<Position> position,
      Row<BookExposure> exposure,
      Row<BookLimit> limit,
      long price,
      long markTime) {
    if (!exposure.exists() && !limit.exists()) {
      return RiskStatus.UNKNOWN_BOOK;
    }
    if (!Valuation.knowsTerms(context, position.getLongKey())) {
      return RiskStatus.UNKNOWN_TERMS;
    }
    if (Marks.isLateTick(context, position, limit, markTime)) {
      return RiskStatus.LATE_TICK;
    }
    PositionRows.applyTick(
        context, position, exposure, limit, price, BookRows.getSequence(exposure, limit) + 1);
    position.setLong(Position.MARK_TIME, markTime);
    return RiskStatus.APPLIED;
  }

  void applyFill(
      ProcessorContext context, Value<FillArguments> arguments, Value<RiskResult> result) {
    long instrument = arguments.getLong(FillArguments.INSTRUMENT);
    Firm.checkScale(instrument, arguments.getBoolean(FillArguments.USES_INSTRUMENT_SCALE));
    long quantity = arguments.getLong(FillArguments.QUANTITY);
    long executionId = arguments.getLong(FillArguments.EXECUTION_ID);
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status = RiskStatus.APPLIED;
    if (!executionIds.get().addFill(context, instrument, quantity, executionId)) {
      status = RiskStatus.DUPLICATE;
    } else if (!position.exists()) {
      status = RiskStatus.UNKNOWN_POSITION;
    } else {
      ImportCutoff.recordTrade(context, instrument, quantity, 0);
      PositionRows.addTrade(
          context, position, quantity, 0, BookRows.getSequence(exposure, limit) + 1);
    }
    BookRows.reportPosition(position, result);
    BookRows.finishUpdate(context, status, exposure, limit, result);
  }
}
