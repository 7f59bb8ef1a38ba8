package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The numbered drop copies that no source has booked. One that is overdue makes every source of its
 * book fetch a statement, and halts the book if it is still missing after those.
 */
final class PendingCopies {
  /**
   * The components of an {@link OrderReport} that identify an execution. The row key is a digest.
   *
   * @param arrivalTimeMs the partition time of the first comparison
   */
  record Copy(
      long arrivalTimeMs,
      ReportType type,
      long instrument,
      boolean buy,
      String tradeDate,
      String executionId,
      String referenceId,
      long tradeQuantity,
      long timeMs,
      boolean summary) {
    OrderReport createReport() {
      OrderReport.Builder report =
          OrderReport.builderForEncodedNumbers(type, instrument, buy)
              .setExecution(tradeDate, executionId, tradeQuantity, 0)
              .setReferenceId(referenceId)
              .setTimeMs(timeMs);
      return (summary ? report.setSummary(0, 0) : report).build();
    }
  }

  /**
   * Exists while its book has a {@link Copy}, so that no other book scans them.
   *
   * @param suspendedUntilMs the sources have been suspended for the copies up to this arrival time
   * @param graceEndMs the partition time before which no renewal finds a copy overdue
   */
  record Head(long copyCount, long suspendedUntilMs, long graceEndMs) {}

  static final Table<Copy> TABLE = Table.ofReplicasOnly("risk.pending_copies", Copy.class);
  static final Table<Head> HEAD_TABLE = Table.ofReplicasOnly("risk.pending_copy_heads", Head.class);

  private static final LongField<Copy> ARRIVAL_TIME_MS =
      TABLE.getSchema().getLongField("arrivalTimeMs");
  private static final LongField<Head> COPY_COUNT =
      HEAD_TABLE.getSchema().getLongField("copyCount");
  private static final LongField<Head> SUSPENDED_UNTIL_MS =
      HEAD_TABLE.getSchema().getLongField("suspendedUntilMs");

  private static final LongField<Head> GRACE_END_MS =
      HEAD_TABLE.getSchema().getLongField("graceEndMs");

  /** How long a copy may precede the booking of its original. */
  private static final long GRACE_PERIOD_MS = 2000;

  /** Keeps an update well within Limits.MAX_UPDATE_LENGTH. */
  private static final int MAX_COMPARED_COUNT = 128;

  /** Comparing a copy with one source accesses up to 6 of the 4,096 rows that an update may. */
  private static final int MAX_COMPARISON_COUNT = 512;

  private final ReportedExecutions executions;

  PendingCopies(ReportedExecutions executions) {
    this.executions = executions;
  }

  static void addCopy(ProcessorContext context, OrderReport copy) {
    Row<Copy> row = getRow(context, copy);
    if (!row.exists()) {
      row.set(
          new Copy(
              context.getPartitionTimeMs(),
              copy.type(),
              copy.instrument(),
              copy.buy(),
              copy.tradeDate(),
              copy.executionId(),
              copy.referenceId(),
              copy.tradeQuantity(),
              copy.timeMs(),
              copy.isSummary()));
      OpenAmounts.addValue(getHead(context), COPY_COUNT, 1);
    }
  }

  /** Deletes the copy of {@code execution}, if the book has one. */
  static void removeCopy(ProcessorContext context, OrderReport execution) {
    Row<Head> head = getHead(context);
    if (head.exists() && getRow(context, execution).exists()) {
      getRow(context, execution).delete();
      OpenAmounts.addValue(head, COPY_COUNT, -1);
      if (head.getLong(COPY_COUNT) == 0) {
        head.delete();
      }
    }
  }

  /**
   * Suspends all sources once for each overdue copy. Returns the cause, or "". A source that lags
   * may hold the original, and the book grants nothing until it has caught up.
   */
  String suspendAtRenewal(ProcessorContext context) {
    return context.getPartitionTimeMs() < getHead(context).getLong(GRACE_END_MS)
            || BookControls.getRow(context).getBoolean(BookControls.HAS_LAGGING_SOURCE)
        ? ""
        : suspendForOverdueCopies(context, "", Long.MAX_VALUE);
  }

  /**
   * Does the same for the copies that precede the running statement of {@code source}. The
   * originals of later ones may have waited for that statement, so their grace period starts now.
   */
  String suspendAtCompletion(ProcessorContext context, Row<BookSource> source) {
    String cause =
        suspendForOverdueCopies(context, source.getStringKey(), BookSources.getBeginTimeMs(source));
    if (getHead(context).exists()) {
      getHead(context).setLong(GRACE_END_MS, context.getPartitionTimeMs() + GRACE_PERIOD_MS);
    }
    return cause;
  }

  /**
   * Leaves the copies to the completion of any running statement but that of {@code sourceName}.
   */
  private String suspendForOverdueCopies(
      ProcessorContext context, String sourceName, long maxArrivalTimeMs) {
    if (!getHead(context).exists()
        || BookSources.listNames(context).stream()
            .filter(name -> !name.equals(sourceName))
            .map(name -> context.getRow(BookSource.TABLE, name))
            .anyMatch(source ->
                source.getBoolean(BookSource.SUSPENDED) && source.getBoolean(BookSource.BEGUN))) {
      return "";
    }
    long dueTimeMs = Math.min(maxArrivalTimeMs, context.getPartitionTimeMs() - GRACE_PERIOD_MS);
    List<OrderReport> copies =
        listMissingCopies(context, getHead(context).getLong(SUSPENDED_UNTIL_MS), dueTimeMs);
    if (copies.isEmpty()) {
      return "";
    }
    getHead(context).setLong(SUSPENDED_UNTIL_MS, dueTimeMs);
    BookSources.suspendAllSources(context, context.getWallTimeMs());
    return "no source has booked " + describeCopy(copies.getFirst());
  }

  /** Halts the book for a copy that the statements have not listed. Returns the cause, or "". */
  String haltForUnlistedCopies(ProcessorContext context) {
    if (!getHead(context).exists() || BookSources.getSuspension(context).exists()) {
      return "";
    }
    List<OrderReport> copies =
        listMissingCopies(context, Long.MIN_VALUE, getHead(context).getLong(SUSPENDED_UNTIL_MS));
    if (copies.isEmpty()) {
      return "";
    }
    copies.forEach(copy -> removeCopy(context, copy));
    BookRows.haltBook(context);
    return "the book is halted, because no statement lists " + describeCopy(copies.getFirst());
  }

  /**
   * Compares some copies with an arrival time after {@code startMs} and up to {@code endMs}.
   * Deletes those that an import or an amendment with another id has settled, and returns the
   * others.
   */
  private List<OrderReport> listMissingCopies(ProcessorContext context, long startMs, long endMs) {
    List<OrderReport> copies = new ArrayList<>();
    if (getHead(context).exists()) {
      int sourceCount = Math.max(1, BookSources.listNames(context).size());
      int maxCount = Math.clamp(MAX_COMPARISON_COUNT / sourceCount, 1, MAX_COMPARED_COUNT);
      context.forEachRow(
          TABLE,
          row -> {
            long timeMs = row.getLong(ARRIVAL_TIME_MS);
            if (timeMs > startMs && timeMs <= endMs && copies.size() < maxCount) {
              copies.add(row.get().createReport());
            }
          });
    }
    List<OrderReport> missingCopies = new ArrayList<>();
    for (OrderReport copy : copies) {
      if (executions.compareCopy(context, copy) == RiskStatus.DUPLICATE) {
        removeCopy(context, copy);
      } else {
        missingCopies.add(copy);
      }
    }
    return missingCopies;
  }

  private static String describeCopy(OrderReport copy) {
    return "the drop copy with type=%s, executionId=%.100s, tradeDate=%.20s, instrument=%d, quantity=%d"
        .formatted(
            copy.type(),
            copy.executionId(),
            copy.tradeDate(),
            copy.instrument(),
            copy.getSignedQuantity());
  }

  private static Row<Head> getHead(ProcessorContext context) {
    return context.getRow(HEAD_TABLE, 0);
  }

  private static Row<Copy> getRow(ProcessorContext context, OrderReport execution) {
    String identity =
        List.of(
                execution.type(),
                execution.instrument(),
                execution.buy(),
                execution.tradeQuantity(),
                execution.isSummary(),
                execution.tradeDate(),
                execution.executionId(),
                execution.referenceId())
            .toString();
    return context.getRow(TABLE, UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString());
  }
}
