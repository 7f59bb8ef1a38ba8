package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Which executions a position's loaded quantity includes. The row key is {@link #KEY} for a whole
 * book, and the instrument as a string for a position with its own cutoff. See
 * journal/decisions/cutoff-of-a-position.md.
 *
 * @param timeMs the quantity includes each execution before this time
 * @param importTimeMs the wall time of the import, before which the file was produced
 * @param epoch the number of replacements of the whole book, each of which voids the cutoffs of its
 *     positions
 * @param earlierPositionTimeMs the earliest cutoff of a position if it precedes the book's, else 0
 * @param uncertainUntilMs if the cutoff is only the file's modification time, the start of the
 *     import; for an export, its end. The file may include an execution between the two. Otherwise
 *     0.
 * @param lossEpoch the cluster's loss epoch at the import
 */
record ImportCutoff(
    long timeMs,
    long importTimeMs,
    long epoch,
    long earlierPositionTimeMs,
    long uncertainUntilMs,
    long lossEpoch) {
  static final Table<ImportCutoff> TABLE = Table.ofReplicasOnly("risk.cutoffs", ImportCutoff.class);
  static final long KEY = 0;

  /** The time of a trade that may precede any cutoff. */
  static final long UNKNOWN_TIME_MS = 1;

  /** How long a load without an import may take for the batches that follow a full first one. */
  private static final long LOAD_DURATION_MS = 2000;

  ImportCutoff(long timeMs, long importTimeMs, long epoch) {
    this(timeMs, importTimeMs, epoch, 0, 0, 0);
  }

  /** Returns the cutoff in force for a position. Its {@code timeMs} is 0 if there is none. */
  static ImportCutoff getCutoff(ProcessorContext context, long instrument) {
    ImportCutoff bookCutoff = context.getRow(TABLE, KEY).get();
    Row<ImportCutoff> row = context.getRow(TABLE, Long.toString(instrument));
    return row.exists() && row.get().epoch == bookCutoff.epoch ? row.get() : bookCutoff;
  }

  /** Returns the time before which no execution changes any position of the book, or 0. */
  static long getTimeMs(ProcessorContext context) {
    ImportCutoff cutoff = context.getRow(TABLE, KEY).get();
    return cutoff.earlierPositionTimeMs != 0 ? cutoff.earlierPositionTimeMs : cutoff.timeMs;
  }

  /** Replaces the cutoff of every position of the book. */
  static void setTimeMs(ProcessorContext context, long timeMs, long uncertainUntilMs) {
    Row<ImportCutoff> row = context.getRow(TABLE, KEY);
    row.set(
        new ImportCutoff(
            timeMs,
            context.getWallTimeMs(),
            row.get().epoch + 1,
            0,
            uncertainUntilMs,
            context.getLossEpoch()));
  }

  /** {@code timeMs} must not precede {@link #getTimeMs}, from which statements list executions. */
  static void setPositionTimeMs(ProcessorContext context, long instrument, long timeMs) {
    setPositionTimeMs(context, instrument, timeMs, 0);
  }

  /**
   * Gives a new book a cutoff, which applies to the positions without their own.
   *
   * @param replacesCutoff whether the book's cutoff is that of a file which was not fully loaded
   */
  static boolean initializeBook(
      ProcessorContext context, AssumedCutoff cutoff, boolean replacesCutoff) {
    return (replacesCutoff || !context.getRow(TABLE, KEY).exists())
        && initializeBook(context, cutoff, context.getWallTimeMs());
  }

  /** Returns whether the book is new, and has no cutoff of its own. */
  static boolean needsCutoff(ProcessorContext context) {
    return !context.getRow(TABLE, KEY).exists() && isNewBook(context);
  }

  /** Returns the cutoff of a batch that belongs to no import, and gives it to a new book. */
  static AssumedCutoff beginBatch(ProcessorContext context, boolean hasQuantity, boolean isFull) {
    long nowMs = context.getWallTimeMs();
    Row<ImportCutoff> row = context.getRow(TABLE, KEY);
    ImportCutoff stored = row.get();
    if (stored.importTimeMs == stored.timeMs + LOAD_DURATION_MS && nowMs < stored.importTimeMs) {
      return new AssumedCutoff(stored.timeMs, stored.timeMs);
    }
    AssumedCutoff cutoff = new AssumedCutoff(nowMs, nowMs);
    if (hasQuantity && !row.exists()) {
      initializeBook(context, cutoff, nowMs + (isFull ? LOAD_DURATION_MS : 0));
    }
    return cutoff;
  }

  /**
   * Gives {@code cutoff} to a position that a load creates. A quantity of 0 keeps any other
   * history, because an export also lists a position whose first fill the grid lacks.
   */
  static void recordNewQuantity(
      ProcessorContext context, long instrument, long quantity, AssumedCutoff cutoff) {
    long timeMs = Math.max(cutoff.timeMs(), getTimeMs(context));
    long storedTimeMs = getCutoff(context, instrument).timeMs;
    if (storedTimeMs != timeMs && (quantity != 0 || (storedTimeMs == 0 && isNewBook(context)))) {
      setPositionTimeMs(context, instrument, timeMs, cutoff.uncertainUntilMs());
    }
  }

  private static boolean initializeBook(
      ProcessorContext context, AssumedCutoff cutoff, long importTimeMs) {
    if (!isNewBook(context)) {
      return false;
    }
    Row<ImportCutoff> row = context.getRow(TABLE, KEY);
    long epoch = row.get().epoch;
    LongAccumulator earliestTimeMs = new LongAccumulator(Math::min, cutoff.timeMs());
    if (BookRows.getExposureRow(context).exists()) {
      context.forEachRow(
          TABLE,
          other -> {
            if (other.hasStringKey() && other.get().epoch == epoch) {
              earliestTimeMs.accumulate(other.get().timeMs);
            }
          });
    }
    row.set(
        new ImportCutoff(
            cutoff.timeMs(),
            importTimeMs,
            epoch,
            earliestTimeMs.get() < cutoff.timeMs() ? earliestTimeMs.get() : 0,
            cutoff.uncertainUntilMs(),
            context.getLossEpoch()));
    return true;
  }

  /** Any other book may await a fill that the file, such as its own export, lacks too. */
  private static boolean isNewBook(ProcessorContext context) {
    if (!BookRows.getExposureRow(context).exists()) {
      return true;
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    return !BookRows.mayHaveTrades(context)
        && (limit.exists()
            ? limit.getBoolean(BookLimit.HAS_KNOWN_HISTORY)
                && !limit.getBoolean(BookLimit.HAS_ORDERS)
            : BookSources.listNames(context).stream().allMatch(BookLoad::isImportSource));
  }

  static void setPositionTimeMs(
      ProcessorContext context, long instrument, long timeMs, long uncertainUntilMs) {
    long epoch = context.getRow(TABLE, KEY).get().epoch;
    context
        .getRow(TABLE, Long.toString(instrument))
        .set(
            new ImportCutoff(
                timeMs,
                context.getWallTimeMs(),
                epoch,
                0,
                uncertainUntilMs,
                context.getLossEpoch()));
  }

  /**
   * Logs an execution without a time as having happened now. It does not allocate, except while a
   * loss is unconfirmed: the execution may then be a repetition, which a repeated import includes.
   */
  static void recordUntimedExecution(
      ProcessorContext context, long instrument, long quantity, long tradeTimeMs) {
    long timeMs = context.getWallTimeMs();
    boolean mayBeRepeated = LossConfirmation.mayHaveLostUpdates(context);
    long knownTimeMs = tradeTimeMs == 0 ? timeMs : tradeTimeMs;
    ExecutionLog.appendEntry(
        context, instrument, quantity, timeMs, mayBeRepeated ? UNKNOWN_TIME_MS : knownTimeMs);
    if (mayBeRepeated && getCutoff(context, instrument).lossEpoch == context.getLossEpoch()) {
      BookRows.haltBook(context);
    }
  }

  /** Logs a new trade, and returns the part of its signed quantity that the position lacks. */
  static long recordTrade(ProcessorContext context, long instrument, long quantity, long timeMs) {
    if (timeMs == 0) {
      recordUntimedExecution(context, instrument, quantity, 0);
      return quantity;
    }
    return recordAmendment(context, instrument, quantity, timeMs, timeMs);
  }

  /** Does the same for an amendment, and halts the book if the file may include it. */
  static long recordAmendment(
      ProcessorContext context, long instrument, long change, long timeMs, long tradeTimeMs) {
    if (change == 0) {
      return 0;
    }
    ExecutionLog.appendEntry(context, instrument, change, timeMs, tradeTimeMs);
    ImportCutoff cutoff = getCutoff(context, instrument);
    if (timeMs < cutoff.timeMs) {
      return 0;
    }
    if (timeMs < cutoff.uncertainUntilMs
        || (tradeTimeMs < cutoff.timeMs && timeMs <= cutoff.importTimeMs)) {
      BookRows.haltBook(context);
    }
    return change;
  }
}
