package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.time.Duration;
import java.time.Instant;

/** Rejects the loads of an import in a book that a later, conflicting import has claimed. */
final class ImportFence {
  /**
   * A run's claim of a book. The row key is the import's name. Rows with long keys are copies.
   *
   * @param epoch orders the claims of one book
   * @param loadedLimit see {@link BookClaim.Result#loadedLimit}
   */
  record Claim(
      long runId,
      long epoch,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long limit,
      boolean isPartial,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long loadedLimit) {
    Claim withLoadedLimit(long newLoadedLimit) {
      return new Claim(runId, epoch, limit, isPartial, newLoadedLimit);
    }
  }

  static final Table<Claim> TABLE =
      Table.ofReplicasOnly("risk.book_claims", Claim.class, Duration.ofDays(7));

  private static final long LATEST_KEY = 0;
  private static final long LATEST_WITH_LIMIT_KEY = 1;
  private static final long LATEST_WITH_POSITIONS_KEY = 2;
  private static final long LATEST_WITH_ALL_POSITIONS_KEY = 3;

  /** The latest claim whose limit differs from that of {@link #LATEST_WITH_LIMIT_KEY}. */
  private static final long LATEST_WITH_OTHER_LIMIT_KEY = 4;

  private ImportFence() {}

  static void claimBook(
      ProcessorContext context, Value<BookClaim> arguments, Value<BookClaim.Result> result) {
    BookClaim request = arguments.get();
    Row<Claim> row = context.getRow(TABLE, request.name());
    if (!row.exists() || row.get().runId() == request.expectedRunId()) {
      long epoch = getClaim(context, LATEST_KEY).epoch() + 1;
      long loadedLimit = row.exists() ? row.get().loadedLimit() : BookClaim.UNKNOWN_LIMIT;
      Claim claim =
          new Claim(request.runId(), epoch, request.limit(), request.isPartial(), loadedLimit);
      row.set(claim);
      context.getRow(TABLE, LATEST_KEY).set(claim);
      if (request.limit() != BookClaim.NO_LIMIT) {
        Claim previous = getClaim(context, LATEST_WITH_LIMIT_KEY);
        if (previous.limit() != claim.limit()) {
          context.getRow(TABLE, LATEST_WITH_OTHER_LIMIT_KEY).set(previous);
        }
        context.getRow(TABLE, LATEST_WITH_LIMIT_KEY).set(claim);
      }
      if (request.hasPositions() || !request.isPartial()) {
        context.getRow(TABLE, LATEST_WITH_POSITIONS_KEY).set(claim);
      }
      if (!request.isPartial()) {
        context.getRow(TABLE, LATEST_WITH_ALL_POSITIONS_KEY).set(claim);
      }
    }
    if (request.clearsLoadedLimit() && row.get().runId() == request.runId()) {
      row.set(row.get().withLoadedLimit(BookClaim.NO_LIMIT));
    }
    result.set(new BookClaim.Result(row.get().runId(), row.get().loadedLimit()));
  }

  static void loadBook(
      ProcessorContext context, Value<BookLoad> arguments, Value<LoadResult> result) {
    BookLoad load = arguments.get();
    if (load.kind() == BookLoad.Kind.CHECK_LOSS) {
      if (LossConfirmation.mayHaveLostUpdates(context)) {
        result.setInt(LoadResult.DIFFERING_COUNT, 1);
        result.setInt(LoadResult.CREATED_COUNT, ImportCutoff.needsCutoff(context) ? 1 : 0);
      }
      return;
    }
    if (load.kind() == BookLoad.Kind.COMPACT_LOG) {
      long instrument = load.decodeInstrument();
      long cutoffMs = load.decodeCompactionCutoffMs();
      cutoffMs = cutoffMs != 0 ? cutoffMs : ImportCutoff.getCutoff(context, instrument).timeMs();
      result.setInt(
          LoadResult.CREATED_COUNT, ExecutionLog.compactPages(context, instrument, cutoffMs));
      return;
    }
    if (isCheck(load)) {
      result.setInt(LoadResult.DIFFERING_COUNT, countDifferences(context, load));
      return;
    }
    if (isFenced(context, load)) {
      context.reject();
      return;
    }
    recordLimit(context, load);
    boolean isPartial = context.getRow(TABLE, load.name()).get().isPartial();
    String source = BookLoad.SOURCE_NAME + (isPartial ? " " + load.name() : "");
    switch (load.kind()) {
      case CREATE_BOOK ->
          result.set(callProcessor(context, RiskModel.CREATE_BOOK, load.decodeLimit()));
      case RESTORE_BOOK ->
          result.set(callProcessor(context, RiskModel.RESTORE_BOOK, load.decodeBook()));
      case SET_LIMIT -> callProcessor(context, RiskModel.SET_LIMIT, load.decodeLimit());
      case SET_HALTED -> callProcessor(context, RiskModel.SET_HALTED, new HaltArguments(true));
      case CORRECT_QUANTITY -> LoadProcessors.flattenPosition(context, load.decodeInstrument());
      case LOAD_POSITIONS, RELOAD_POSITIONS ->
          LoadProcessors.loadBatch(
              context,
              load.decodeBatch(),
              new LoadProcessors.Mode(
                  load.kind() == BookLoad.Kind.RELOAD_POSITIONS,
                  load.decodeCutoffMs(),
                  isPartial,
                  load.hasInvalidMarks(),
                  load.decodeAssumedCutoff(),
                  load.decodeMarkTimes(),
                  load.hasUnmarkedPositions()),
              result);
      case BEGIN_REPLACEMENT -> {
        if (!isPartial) {
          ImportCutoff.setTimeMs(
              context, load.decodeCutoffMs(), load.decodeInitialCutoff().uncertainUntilMs());
        } else if (load.decodeCutoffMs() < ImportCutoff.getTimeMs(context)) {
          throw new IllegalArgumentException(
              "the cutoff of a partial file must not precede the book's, which is "
                  + Instant.ofEpochMilli(ImportCutoff.getTimeMs(context)));
        }
        BookSources.setSuspended(context, source, true);
      }
      case END_REPLACEMENT -> {
        // A whole book also replaces what interrupted partial files have left.
        BookSources.getSuspension(context).get().listSessions().stream()
            .filter(name -> isPartial ? name.equals(source) : BookLoad.isImportSource(name))
            .forEach(name -> BookSources.setSuspended(context, name, false));
        result.setInt(
            LoadResult.DIFFERING_COUNT,
            BookRows.getLimitRow(context).getBoolean(BookLimit.HALTED) ? 1 : 0);
      }
      case CHECK_LOSS, CHECK_CUTOFF, CHECK_PARTIAL_CUTOFF, COMPARE_QUANTITIES, COMPACT_LOG -> {}
      case INITIALIZE_CUTOFF -> {
        if (ImportCutoff.initializeBook(
            context, load.decodeInitialCutoff(), isInitializing(context))) {
          BookSources.setSuspended(context, BookLoad.NEW_BOOK_SOURCE_NAME, true);
          result.setInt(LoadResult.CREATED_COUNT, 1);
        }
        result.setInt(LoadResult.EXISTING_COUNT, isInitializing(context) ? 1 : 0);
      }
      case END_INITIALIZATION -> endInitialization(context);
    }
  }

  private static boolean isInitializing(ProcessorContext context) {
    return BookSources.getSuspension(context)
        .get()
        .listSessions()
        .contains(BookLoad.NEW_BOOK_SOURCE_NAME);
  }

  private static void endInitialization(ProcessorContext context) {
    if (isInitializing(context)) {
      BookSources.setSuspended(context, BookLoad.NEW_BOOK_SOURCE_NAME, false);
      if (!BookRows.mayHaveTrades(context) && BookSources.listNames(context).isEmpty()) {
        // The row would say that a source may have booked executions since this import.
        context.getRow(BookSources.Lease.TABLE, BookSources.Lease.KEY).delete();
      }
    }
  }

  /** A file's limit is in force from the load that sets it, or creates or confirms its book. */
  private static void recordLimit(ProcessorContext context, BookLoad load) {
    Row<Claim> row = context.getRow(TABLE, load.name());
    Claim claim = row.get();
    if (load.kind() == BookLoad.Kind.CREATE_BOOK
        || load.kind() == BookLoad.Kind.RESTORE_BOOK
        || load.kind() == BookLoad.Kind.SET_LIMIT
        || (claim.limit() == BookClaim.NO_LIMIT
            && claim.loadedLimit() == BookClaim.UNKNOWN_LIMIT)) {
      row.set(claim.withLoadedLimit(claim.limit()));
    }
  }

  /** Imports of other names conflict only if their files describe the same values. */
  private static boolean isFenced(ProcessorContext context, BookLoad load) {
    Row<Claim> row = context.getRow(TABLE, load.name());
    Claim claim = row.get();
    if (!row.exists() || claim.runId() != load.runId()) {
      return true;
    }
    return switch (load.kind()) {
      case CREATE_BOOK,
          RESTORE_BOOK,
          SET_HALTED,
          CHECK_LOSS,
          CHECK_CUTOFF,
          CHECK_PARTIAL_CUTOFF,
          COMPARE_QUANTITIES,
          COMPACT_LOG ->
          false;
      case SET_LIMIT -> {
        Claim latest = getClaim(context, LATEST_WITH_LIMIT_KEY);
        Claim conflicting =
            latest.limit() != claim.limit()
                ? latest
                : getClaim(context, LATEST_WITH_OTHER_LIMIT_KEY);
        yield conflicting.epoch() > claim.epoch();
      }
      case CORRECT_QUANTITY,
          LOAD_POSITIONS,
          RELOAD_POSITIONS,
          INITIALIZE_CUTOFF,
          END_INITIALIZATION,
          BEGIN_REPLACEMENT,
          END_REPLACEMENT -> {
        long key = claim.isPartial() ? LATEST_WITH_ALL_POSITIONS_KEY : LATEST_WITH_POSITIONS_KEY;
        yield getClaim(context, key).epoch() > claim.epoch();
      }
    };
  }

  private static boolean isCheck(BookLoad load) {
    return load.kind() == BookLoad.Kind.CHECK_CUTOFF
        || load.kind() == BookLoad.Kind.CHECK_PARTIAL_CUTOFF
        || load.kind() == BookLoad.Kind.COMPARE_QUANTITIES;
  }

  private static int countDifferences(ProcessorContext context, BookLoad check) {
    if (check.kind() == BookLoad.Kind.COMPARE_QUANTITIES) {
      return LoadProcessors.countChangedQuantities(
          context, check.decodeBatch(), check.decodeCutoffMs());
    }
    if (check.kind() == BookLoad.Kind.CHECK_PARTIAL_CUTOFF) {
      long leadMs = ImportCutoff.getTimeMs(context) - check.decodeCutoffMs();
      return Math.clamp(Math.ceilDiv(leadMs, 1000), 0, Integer.MAX_VALUE);
    }
    return LogCoverage.mayLackExecutions(context, check.decodeCutoffMs()) ? 1 : 0;
  }

  private static Claim getClaim(ProcessorContext context, long key) {
    return context.getRow(TABLE, key).get();
  }

  private static <A, R> R callProcessor(
      ProcessorContext context, Processor<A, R> processor, A arguments) {
    Value<A> argumentValue = processor.getArgumentSchema().newValue();
    argumentValue.set(arguments);
    Value<R> result = processor.getResultSchema().newValue();
    processor.getFunction().process(context, argumentValue, result);
    return result.get();
  }
}
