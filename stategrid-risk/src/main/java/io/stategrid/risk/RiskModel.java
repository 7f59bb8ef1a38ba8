package io.stategrid.risk;

import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.Table;
import java.time.Duration;
import java.util.List;

/**
 * The tables and processors of positions, exposure and limits. The routing key is the book. Table
 * and field handles are constants of the records, such as {@link Position#TABLE}.
 *
 * <p>Amounts are fixed-point numbers with {@link #DECIMAL_PLACES} decimal places, and so are prices
 * unless their {@link Instrument} has a name. An update that would overflow is rejected with an
 * error and changes nothing. The processors that depend on the retention of execution ids belong to
 * an instance; the others are constants.
 */
public final class RiskModel {
  /** A price or amount of 1.5 is stored as 15000. */
  public static final int DECIMAL_PLACES = 4;

  /** Covers a trading day, a weekend with a holiday on each side, and the next trading day. */
  public static final Duration DEFAULT_EXECUTION_RETENTION = Duration.ofDays(7);

  /** The table whose retention limits the age of an import's cutoff. */
  public static final String EXECUTION_LOG_NAME = "risk.execution_log";

  /** The {@code max_mark_age} of a book for which {@link #SET_MAX_MARK_AGE} has set no other. */
  public static final Duration DEFAULT_MAX_MARK_AGE = Duration.ofHours(12);

  /**
   * Sets a position's mark price, and revalues the exposure and the open orders, unless it has a
   * newer tick. Creates a missing position, but is rejected for an unknown book.
   */
  public static final Processor<MarkArguments, RiskResult> MARK =
      Processor.of(
              "risk.mark", 3, MarkArguments.class, RiskResult.class, PositionProcessors::applyMark)
          .withLowPriority()
          .withReusedHandles();

  /**
   * Gives a book the terms of instruments, and a position in each. It revalues the exposure and the
   * open orders, unless a position has a newer FX rate. Safe to repeat.
   */
  public static final Processor<TermsArguments, RiskResult> SET_TERMS =
      Processor.of(
          "risk.set_terms",
          1,
          TermsArguments.class,
          RiskResult.class,
          RegistryProcessors::setTerms);

  /**
   * Adds a signed amount to {@link BookLimit#used}. A positive amount is rejected if the book is
   * halted, or would exceed its limit on either side, with its exposure and its open orders. A
   * release is rejected if it exceeds the counter. Only a call with an {@link
   * AmountArguments#updateId} is safe to repeat.
   */
  public static final Processor<AmountArguments, RiskResult> RESERVE =
      Processor.of(
              "risk.reserve",
              2,
              AmountArguments.class,
              RiskResult.class,
              LimitProcessors::reserveAmount)
          .withReusedHandles();

  /**
   * Works as {@link #RESERVE}, for a limit that is a plain counter: until the book's first order,
   * its positions do not count against it.
   */
  public static final Processor<AmountArguments, RiskResult> RESERVE_FROM_COUNTER =
      Processor.of(
              "risk.reserve_from_counter",
              1,
              AmountArguments.class,
              RiskResult.class,
              LimitProcessors::reserveFromCounter)
          .withReusedHandles();

  /** Sets a book's limit, even below what is reserved. */
  public static final Processor<AmountArguments, RiskResult> SET_LIMIT =
      Processor.of(
              "risk.set_limit",
              1,
              AmountArguments.class,
              RiskResult.class,
              LimitProcessors::setLimit)
          .withoutMemoryLimit();

  /** Changes nothing. It is rejected if the book is unknown, halted or unreconciled. */
  public static final Processor<AmountArguments, RiskResult> CHECK_BOOK =
      Processor.of(
          "risk.check_book", 1, AmountArguments.class, RiskResult.class, LoadProcessors::checkBook);

  /** Works as {@link #CHECK_BOOK} does, but reports a halted book as unreconciled if it is both. */
  public static final Processor<AmountArguments, RiskResult> CHECK_RECONCILIATION =
      Processor.of(
          "risk.check_reconciliation",
          1,
          AmountArguments.class,
          RiskResult.class,
          LoadProcessors::checkReconciliation);

  /** Sets or clears the halt of a book that has the {@link Halt#UNSPECIFIED_REASON}. */
  public static final Processor<HaltArguments, RiskResult> SET_HALTED =
      Processor.of(
              "risk.set_halted",
              1,
              HaltArguments.class,
              RiskResult.class,
              LimitProcessors::setHalted)
          .withoutMemoryLimit();

  /**
   * Makes a book reject reservations as {@link RiskStatus#UNRECONCILED}, by suspending one of its
   * sources; or removes that source without a statement. It needs no limit, and changes no halt.
   * Safe to repeat.
   */
  public static final Processor<SuspensionArguments, RiskResult> SET_SUSPENDED =
      Processor.of(
              "risk.set_suspended",
              1,
              SuspensionArguments.class,
              RiskResult.class,
              BookSuspension::setSuspended)
          .withoutMemoryLimit();

  /** Sets the age at which the marks of a book become invalid. */
  public static final Processor<MarkAgeArguments, RiskResult> SET_MAX_MARK_AGE =
      Processor.of(
              "risk.set_max_mark_age",
              1,
              MarkAgeArguments.class,
              RiskResult.class,
              LimitProcessors::setMaxMarkAge)
          .withoutMemoryLimit();

  /**
   * Reserves an order's value, at the greater magnitude of its price and the mark, on the side to
   * which it moves the exposure. It is rejected if the book is halted or unreconciled, if the
   * instrument has no valid mark in this book, or if the limit counter plus the exposure after
   * fills of the open orders could exceed the limit on that side. The book's other limits apply
   * too. A book of the hierarchy needs an {@link OrderChecker} instead.
   */
  public static final Processor<OrderArguments, RiskResult> RESERVE_ORDER =
      Processor.of(
              "risk.reserve_order",
              3,
              OrderArguments.class,
              RiskResult.class,
              OrderProcessors::reserveOrder)
          .withReusedHandles();

  /**
   * Applies only if a reserved order's book accepts orders, and is still within its limit on the
   * order's side, at a valid mark. Use it before sending an order that has waited. It changes no
   * reservation.
   */
  public static final Processor<IdArguments, RiskResult> CHECK_ORDER =
      Processor.of(
          "risk.check_order", 1, IdArguments.class, RiskResult.class, OrderProcessors::checkOrder);

  /**
   * Changes nothing. It is rejected as {@link RiskStatus#NO_VALID_MARK} unless the mark is valid.
   */
  public static final Processor<InstrumentArguments, RiskResult> CHECK_MARK =
      Processor.of(
          "risk.check_mark", 1, InstrumentArguments.class, RiskResult.class, Marks::checkMark);

  /** Releases the rest of an order's reservation, and refuses a reservation that arrives later. */
  public static final Processor<IdArguments, RiskResult> CLOSE_ORDER =
      Processor.of(
              "risk.close_order",
              2,
              IdArguments.class,
              RiskResult.class,
              OrderProcessors::closeOrder)
          .withReusedHandles();

  /**
   * Takes the venue's filled quantity of an order as booked, and changes no position. Use it after
   * correcting the position in another way than by a trade or a bust that names the order.
   */
  public static final Processor<IdArguments, RiskResult> ACCEPT_ORDER_QUANTITY =
      Processor.of(
          "risk.accept_order_quantity",
          1,
          IdArguments.class,
          RiskResult.class,
          OrderProcessors::acceptOrderQuantity);

  /** Creates a book with a limit, unless it has one. Safe to repeat. */
  public static final Processor<AmountArguments, LoadResult> CREATE_BOOK =
      Processor.of(
          "risk.create_book",
          1,
          AmountArguments.class,
          LoadResult.class,
          LoadProcessors::createBook);

  /**
   * Creates a book with a limit, a reserved amount and a halt, unless it has a limit. Safe to
   * repeat.
   */
  public static final Processor<BookArguments, LoadResult> RESTORE_BOOK =
      Processor.of(
          "risk.restore_book",
          1,
          BookArguments.class,
          LoadResult.class,
          LoadProcessors::restoreBook);

  /** Creates the positions that do not exist, and adds them to the exposure. Safe to repeat. */
  public static final Processor<LoadArguments, LoadResult> LOAD_POSITIONS =
      Processor.of(
          "risk.load_positions",
          2,
          LoadArguments.class,
          LoadResult.class,
          LoadProcessors::loadPositions);

  /** Works as {@link #LOAD_POSITIONS}, and also replaces the mark prices. Safe to repeat. */
  public static final Processor<LoadArguments, LoadResult> RELOAD_POSITIONS =
      Processor.of(
          "risk.reload_positions",
          1,
          LoadArguments.class,
          LoadResult.class,
          LoadProcessors::reloadPositions);

  /**
   * Replaces a position's quantity if it is the expected one, so that no concurrent fill is lost.
   * {@link LoadResult#differingCount} is 1 if it then has another quantity, or has had a fill.
   */
  public static final Processor<QuantityArguments, LoadResult> CORRECT_QUANTITY =
      Processor.of(
          "risk.correct_quantity",
          1,
          QuantityArguments.class,
          LoadResult.class,
          LoadProcessors::correctQuantity);

  /** Takes one step of a named import, under {@link ImportState#ROUTING_KEY}. */
  public static final Processor<ImportStep, ImportStep.Result> ADVANCE_IMPORT =
      Processor.of(
          "risk.advance_import",
          1,
          ImportStep.class,
          ImportStep.Result.class,
          ImportProcessor::advanceImport);

  /**
   * Gives a book to a run of an import, before that run compares it with its file. Safe to repeat.
   */
  public static final Processor<BookClaim, BookClaim.Result> CLAIM_BOOK =
      Processor.of(
          "risk.claim_book", 1, BookClaim.class, BookClaim.Result.class, ImportFence::claimBook);

  /**
   * Applies one load of a run. It is rejected if a later run has claimed the book under the same
   * name, or with a file that describes the same values.
   */
  public static final Processor<BookLoad, LoadResult> LOAD_BOOK =
      Processor.of("risk.load_book", 1, BookLoad.class, LoadResult.class, ImportFence::loadBook);

  private final Processor<SourceStep, SourceState> sourceProcessor;
  private final Processor<FillArguments, RiskResult> fillProcessor;
  private final Processor<TradeArguments, RiskResult> tradeProcessor;
  private final Processor<TradeArguments, RiskResult> bustProcessor;
  private final Processor<OrderReport, ReportOutcome> reportProcessor;
  private final Processor<OrderReport, EntryCheck> entryCheckProcessor;
  private final List<Table<?>> tables;

  /** Creates a model that remembers execution ids for 7 days. */
  public RiskModel() {
    this(DEFAULT_EXECUTION_RETENTION);
  }

  /** Creates a model that remembers execution ids for at least {@code executionRetention}. */
  public RiskModel(Duration executionRetention) {
    PositionProcessors positions = new PositionProcessors(executionRetention);
    TradeProcessors trades = new TradeProcessors(executionRetention);
    StoredExecutions stored = new StoredExecutions(trades.getTradeTable(), executionRetention);
    TradeExpiry expiry = new TradeExpiry(trades.getTradeTable());
    ReportedExecutions executions = new ReportedExecutions(trades.getTradeTable(), expiry, stored);
    ReportProcessor reports = new ReportProcessor(executions);
    fillProcessor =
        Processor.of("risk.fill", 2, FillArguments.class, RiskResult.class, positions::applyFill)
            .withReusedHandles();
    tradeProcessor =
        Processor.of("risk.trade", 3, TradeArguments.class, RiskResult.class, trades::applyTrade)
            .withReusedHandles();
    bustProcessor =
        Processor.of("risk.bust", 2, TradeArguments.class, RiskResult.class, trades::applyBust);
    reportProcessor =
        Processor.of(
                "risk.order_report",
                1,
                OrderReport.class,
                ReportOutcome.class,
                reports::applyReport)
            .withReusedHandles();
    entryCheckProcessor =
        Processor.of(
                "risk.check_entry", 1, OrderReport.class, EntryCheck.class, reports::checkEntry)
            .withReusedHandles();
    sourceProcessor =
        Processor.of(
            "risk.change_source",
            1,
            SourceStep.class,
            SourceState.class,
            new SourceProcessor(expiry, new PendingCopies(executions))::applyStep);
    tables =
        List.of(
            Position.TABLE,
            BookExposure.TABLE,
            BookLimit.TABLE,
            BookControls.TABLE,
            BookControls.POSITION_TABLE,
            DecisionRows.HEAD_TABLE,
            DecisionRows.TABLE,
            Allowance.TABLE,
            Allowance.TOMBSTONE_TABLE,
            MarkRises.TABLE,
            UnmarkedPositions.TABLE,
            HaltSet.TABLE,
            FirmGuard.TABLE,
            HierarchyRows.HEAD_TABLE,
            HierarchyRows.ENTRY_TABLE,
            HierarchyRows.INDEX_TABLE,
            HierarchyRows.LIMIT_TABLE,
            BookSuspension.TABLE,
            OpenOrder.TABLE,
            OrderState.OPEN_TABLE,
            OrderState.CLOSED_TABLE,
            OrderTotals.TABLE,
            PriceLevels.TABLE,
            BookValuation.TABLE,
            SpreadLegs.TABLE,
            SpreadInstruments.TABLE,
            LegReservations.TABLE,
            LegHalt.TABLE,
            BookSource.TABLE,
            PendingCopies.TABLE,
            PendingCopies.HEAD_TABLE,
            TradeExpiry.TABLE,
            ImportCutoff.TABLE,
            LogCoverage.TABLE,
            LossConfirmation.TABLE,
            ExecutionLog.createTable(executionRetention),
            ExecutionLog.HEAD_TABLE,
            BookSources.Lease.TABLE,
            ImportState.TABLE,
            ImportFence.TABLE,
            LimitProcessors.AMOUNT_TABLE,
            positions.getExecutionTable(),
            ExecutionIndex.TABLE,
            ExecutionCounters.TABLE,
            trades.getTradeTable(),
            stored.getReportTable());
  }

  /** Returns the processor that adds a quantity to an existing position, once per execution id. */
  public Processor<FillArguments, RiskResult> getFillProcessor() {
    return fillProcessor;
  }

  /**
   * Returns the processor that books a venue's fill once per execution id, and reduces its order's
   * reservation. It applies past the limit, in a halted book, and for an unknown order or position.
   */
  public Processor<TradeArguments, RiskResult> getTradeProcessor() {
    return tradeProcessor;
  }

  /**
   * Returns the processor that reverses a trade once, also past the limit and in a halted book. It
   * takes the arguments of the trade. If the execution id is known, the booked quantity is
   * reversed. Otherwise the given quantity is, and a trade that arrives later is still booked; a
   * quantity of 0 is then rejected as {@link RiskStatus#UNKNOWN_TRADE}.
   */
  public Processor<TradeArguments, RiskResult> getBustProcessor() {
    return bustProcessor;
  }

  Processor<OrderReport, ReportOutcome> getOrderReportProcessor() {
    return reportProcessor;
  }

  Processor<OrderReport, EntryCheck> getEntryCheckProcessor() {
    return entryCheckProcessor;
  }

  Processor<SourceStep, SourceState> getSourceProcessor() {
    return sourceProcessor;
  }

  /** Adds every table and processor, and the upgrade of stored rows, to {@code builder}. */
  public GridConfig.Builder registerWith(GridConfig.Builder builder) {
    RetiredTables.TABLES.forEach(builder::addTable);
    tables.forEach(builder::addTable);
    RegistryProcessors.TABLES.forEach(builder::addTable);
    RegistryProcessors.PROCESSORS.forEach(builder::addProcessor);
    List.of(
            MARK,
            SET_TERMS,
            RESERVE,
            RESERVE_FROM_COUNTER,
            SET_LIMIT,
            SET_HALTED,
            SET_SUSPENDED,
            SET_MAX_MARK_AGE,
            RESERVE_ORDER,
            CHECK_ORDER,
            CheckedOrders.RESERVE,
            CheckedOrders.CHECK_AGAIN,
            CheckedOrders.RELEASE,
            CheckedOrders.REPLACE,
            CheckedOrders.RELEASE_REPLACEMENT,
            CheckedOrders.RECORD_REFUSAL,
            DecisionRows.DELETE_ARCHIVED,
            AllowanceProcessors.REPORT,
            AllowanceProcessors.COMMAND,
            BookControlProcessor.CHANGE_BOOK,
            HierarchyRows.CHANGE_HIERARCHY,
            HaltProcessor.CHANGE_HALT,
            FirmGuard.REFRESH,
            UnmarkedPositions.COUNT_STORED,
            ClusterValues.READ_VALUE,
            LossConfirmation.MARK_LOST_BOOK,
            CHECK_MARK,
            CHECK_BOOK,
            CHECK_RECONCILIATION,
            CLOSE_ORDER,
            ACCEPT_ORDER_QUANTITY,
            CREATE_BOOK,
            RESTORE_BOOK,
            LOAD_POSITIONS,
            RELOAD_POSITIONS,
            CORRECT_QUANTITY,
            ADVANCE_IMPORT,
            CLAIM_BOOK,
            LOAD_BOOK,
            sourceProcessor,
            fillProcessor,
            tradeProcessor,
            bustProcessor,
            reportProcessor,
            entryCheckProcessor)
        .forEach(builder::addProcessor);
    return builder.addJoinHook(ClusterUpgrade.JOIN_HOOK);
  }

  /** Returns a row's checksum, with which a reader can detect a mix of two versions of the row. */
  public static long computeChecksum(long firstValue, long secondValue, long sequence) {
    return mixBits(mixBits(mixBits(sequence + 1) + firstValue) + secondValue);
  }

  private static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
