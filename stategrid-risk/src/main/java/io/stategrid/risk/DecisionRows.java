package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.risk.Decision.Kind;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.time.Duration;

/** Writes and deletes the {@link Decision}s of one routing key. */
final class DecisionRows {
  /**
   * @param archivedCount the records below this number are archived
   * @param lossEpoch that of the newest record
   */
  record Head(long count, long archivedCount, long lossEpoch) {}

  /** What a check has read. */
  record Observation(long markPrice, long exposure, long worstNetAmount, long netLimit) {}

  /** Bounds the memory that one runaway caller can take, at about 200 MB. */
  static final long MAX_COUNT = 1_000_000;

  static final long HEAD_KEY = 0;
  static final Table<Head> HEAD_TABLE = Table.ofReplicasOnly("risk.decision_heads", Head.class);
  static final Table<Decision> TABLE =
      Table.ofReplicasOnly("risk.decisions", Decision.class, Duration.ofDays(7));

  /** Takes the head that an archiver has read, with its new {@code archivedCount}. */
  static final Processor<Head, Head> DELETE_ARCHIVED =
      Processor.of(
          "risk.delete_decisions", 1, Head.class, Head.class, DecisionRows::deleteArchived);

  private static final int MAX_DELETION_COUNT = 1000;
  private static final int MAX_CALLER_LENGTH = 80;
  private static final int MAX_DETAIL_LENGTH = 500;
  private static final byte[] NO_ITEMS = {};
  private static final LongField<Head> COUNT = HEAD_TABLE.getSchema().getLongField("count");
  private static final LongField<Head> ARCHIVED =
      HEAD_TABLE.getSchema().getLongField("archivedCount");
  private static final LongField<Head> EPOCH = HEAD_TABLE.getSchema().getLongField("lossEpoch");

  private DecisionRows() {}

  /** Returns the {@link Decision#caller} of this process. */
  static String formatCaller(Grid grid) {
    InetSocketAddress address = grid.getConfig().getAdvertisedAddress();
    String caller =
        System.getProperty("user.name") + "@" + address.getHostString() + ":" + address.getPort();
    return truncateText(caller.replaceAll("\\P{Print}", "?"), MAX_CALLER_LENGTH);
  }

  /** Returns the book's values as they are now, for an order of {@code quantity}. */
  static Observation observeBook(ProcessorContext context, long instrument, long quantity) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long markPrice = context.getRow(Position.TABLE, instrument).getLong(Position.MARK_PRICE);
    return new Observation(
        markPrice,
        exposure.getLong(BookExposure.EXPOSURE),
        WorstCases.computeNetAmount(
            exposure,
            limit,
            BookControls.getRow(context),
            WorstCases.getDirection(quantity, markPrice)),
        limit.getLong(BookLimit.LIMIT));
  }

  static void addOrder(
      ProcessorContext context,
      Kind kind,
      String caller,
      OrderArguments order,
      OrderDecision decision,
      Observation seen,
      long timeMs) {
    addRecord(
        context,
        new Decision(
            kind,
            decision.status(),
            timeMs,
            context.getLossEpoch(),
            decision.scope().kind(),
            decision.scope().id(),
            caller,
            order.orderId(),
            order.instrument(),
            order.quantity(),
            order.price(),
            seen.markPrice(),
            seen.exposure(),
            seen.worstNetAmount(),
            seen.netLimit(),
            truncateText(decision.detail(), MAX_DETAIL_LENGTH),
            NO_ITEMS));
  }

  /** Records a change of the routing key's book. */
  static void addBookChange(ProcessorContext context, Kind kind, String subject, String detail) {
    addChange(
        context, kind, RiskScope.ofBook(context.getRoutingKey()), "", subject, detail, NO_ITEMS);
  }

  static void addChange(
      ProcessorContext context,
      Kind kind,
      RiskScope scope,
      String caller,
      String subject,
      String detail,
      byte[] items) {
    addRecord(
        context,
        new Decision(
            kind,
            RiskStatus.APPLIED,
            context.getWallTimeMs(),
            context.getLossEpoch(),
            scope.kind(),
            scope.id(),
            caller,
            subject,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            detail,
            items));
  }

  /** Returns {@code name=amount} and a space, or nothing for {@link LimitChange#UNCHANGED}. */
  static String formatLimit(String name, long amount, int decimalPlaces) {
    if (amount == LimitChange.UNCHANGED) {
      return "";
    }
    String text = BigDecimal.valueOf(amount, decimalPlaces).stripTrailingZeros().toPlainString();
    return name + "=" + (amount == LimitChange.NO_LIMIT ? "none" : text) + " ";
  }

  static String formatLimits(long netLimit, long grossLimit) {
    return formatLimit("net", netLimit, RiskModel.DECIMAL_PLACES)
        + formatLimit("gross", grossLimit, RiskModel.DECIMAL_PLACES);
  }

  private static void addRecord(ProcessorContext context, Decision decision) {
    Row<Head> head = context.getRow(HEAD_TABLE, HEAD_KEY);
    long number = head.getLong(COUNT);
    head.setLong(COUNT, number + 1);
    head.setLong(EPOCH, decision.lossEpoch());
    context.getRow(TABLE, number).set(decision);
    if (number - MAX_COUNT >= head.getLong(ARCHIVED)) {
      context.getRow(TABLE, number - MAX_COUNT).delete();
    }
  }

  private static void deleteArchived(
      ProcessorContext context, Value<Head> arguments, Value<Head> result) {
    Row<Head> head = context.getRow(HEAD_TABLE, HEAD_KEY);
    // After an accepted loss, the same numbers belong to records that the archiver has not read.
    if (head.exists() && head.getLong(EPOCH) == arguments.getLong(EPOCH)) {
      long targetNumber = Math.min(arguments.getLong(ARCHIVED), head.getLong(COUNT));
      long number =
          Math.max(head.getLong(ARCHIVED), Math.min(targetNumber, head.getLong(COUNT) - MAX_COUNT));
      for (long endNumber = Math.min(targetNumber, number + MAX_DELETION_COUNT);
          number < endNumber;
          number++) {
        context.getRow(TABLE, number).delete();
      }
      head.setLong(ARCHIVED, number);
    }
    result.set(head.get());
  }

  private static String truncateText(String text, int maxLength) {
    return text.codePointCount(0, text.length()) <= maxLength
        ? text
        : text.substring(0, text.offsetByCodePoints(0, maxLength));
  }
}
