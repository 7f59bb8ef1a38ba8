package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.DecimalPlaces;
import io.stategrid.Schema;
import io.stategrid.Value;
import java.util.UUID;

/**
 * A venue's report, or an entry of its {@link Statement}. Create it with {@link #builder}, whose
 * methods describe the components. Quantities are positive on either side.
 *
 * @param source the name of the sender; {@link Reconciler} sets it and the next two components
 * @param writerId identifies the sender's process
 * @param statementId 0 for a live report
 */
public record OrderReport(
    ReportType type,
    long instrument,
    boolean buy,
    String orderId,
    long venueOrderId,
    String clientOrderId,
    boolean hasTotals,
    long cumulativeQuantity,
    long leavesQuantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long orderPrice,
    String tradeDate,
    String executionId,
    String referenceId,
    long tradeQuantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long tradePrice,
    long timeMs,
    boolean leg,
    int legCount,
    long orderQuantity,
    boolean resent,
    boolean copy,
    String source,
    long writerId,
    long statementId,
    long number,
    boolean awaitsPrevious) {
  private static final Schema<OrderReport> SCHEMA = Schema.of(OrderReport.class);
  static final int MIN_LEG_COUNT = 2;

  /** Starts a report on an order, or on a leg, that buys or sells an instrument without a name. */
  public static Builder builder(ReportType type, long instrument, boolean buy) {
    Firm.checkScale(instrument, false);
    return builderForEncodedNumbers(type, instrument, buy);
  }

  /** Starts a report whose prices and quantities are as its {@link Instrument} encodes them. */
  public static Builder builderForEncodedNumbers(ReportType type, long instrument, boolean buy) {
    return new Builder().setType(type).setLong("instrument", instrument).setBoolean("buy", buy);
  }

  /** Returns the {@link OrderState#venueOrderId} for a venue's own id of an order. */
  public static long computeDigest(String venueOrderId) {
    return UUID.nameUUIDFromBytes(venueOrderId.getBytes(UTF_8)).getLeastSignificantBits();
  }

  /** Returns a builder with this report's values. */
  public Builder toBuilder() {
    Builder builder = new Builder();
    builder.value.set(this);
    return builder;
  }

  /** Returns whether this is a trade, a bust or a correction. */
  public boolean isExecution() {
    return type == ReportType.TRADE || isAmendment();
  }

  boolean isAmendment() {
    return type == ReportType.BUST || type == ReportType.CORRECTION;
  }

  boolean isSummary() {
    return legCount > 0;
  }

  int getSide() {
    return buy ? 1 : -1;
  }

  long getSignedQuantity() {
    return tradeQuantity * getSide();
  }

  OrderReport withSender(String newSource, long newWriterId, long newStatementId) {
    return toBuilder()
        .setString("source", newSource)
        .setLong("writerId", newWriterId)
        .setLong("statementId", newStatementId)
        .build();
  }

  /** Collects a report's values. An omitted one is 0, false or empty. */
  public static final class Builder {
    private final Value<OrderReport> value = SCHEMA.newValue();

    private Builder() {}

    /**
     * Sets the order's row key: the source's name, {@code /} or {@code #}, and any id. A leg names
     * its spread. Only an execution may omit it.
     */
    public Builder setOrder(String orderId) {
      return setString("orderId", orderId);
    }

    /** Sets the venue's own id of the order, which shows that the venue has accepted it. */
    public Builder setVenueOrderId(String venueOrderId) {
      return setLong("venueOrderId", computeDigest(venueOrderId));
    }

    /** Sets the {@link OrderState#clientOrderId} to store. */
    public Builder setClientOrderId(String clientOrderId) {
      return setString("clientOrderId", clientOrderId);
    }

    /** Sets the order's filled quantity, and what can still be filled, today or later. */
    public Builder setTotals(long cumulativeQuantity, long leavesQuantity) {
      return setBoolean("hasTotals", true)
          .setQuantity("cumulativeQuantity", cumulativeQuantity)
          .setQuantity("leavesQuantity", leavesQuantity);
    }

    /** Sets the order's fixed-point limit price. */
    public Builder setOrderPrice(long price) {
      return setLong("orderPrice", price);
    }

    /**
     * Describes a trade, a corrected trade or a busted trade.
     *
     * @param tradeDate the date of the trade, also for its amendments, such as {@code 20270108}
     * @param executionId unique for the source, {@code tradeDate}, the instrument and the side
     * @param quantity 0 for a bust that does not give it
     */
    public Builder setExecution(String tradeDate, String executionId, long quantity, long price) {
      return setString("tradeDate", tradeDate)
          .setString("executionId", executionId)
          .setQuantity("tradeQuantity", quantity)
          .setLong("tradePrice", price);
    }

    /** Sets the execution id of the amended trade, or of an earlier correction of it. */
    public Builder setReferenceId(String referenceId) {
      return setString("referenceId", referenceId);
    }

    /** Sets the venue's time of the event, since the Unix epoch. An execution needs it. */
    public Builder setTimeMs(long timeMs) {
      return setLong("timeMs", timeMs);
    }

    /**
     * Marks a spread's leg, which changes a position but fills no order.
     *
     * @param orderQuantity the leg's total quantity, or 0
     */
    public Builder setLeg(long orderQuantity) {
      return setBoolean("leg", true).setQuantity("orderQuantity", orderQuantity);
    }

    /**
     * Marks a spread's summary, which fills the order but changes no position.
     *
     * @param legCount the number of legs; a lower value than 2 counts as 2
     * @param orderQuantity the spread's total quantity, or 0
     */
    public Builder setSummary(int legCount, long orderQuantity) {
      value.setInt(SCHEMA.getIntField("legCount"), Math.max(MIN_LEG_COUNT, legCount));
      return setQuantity("orderQuantity", orderQuantity);
    }

    /** Marks a report that may have been sent before, and may be out of order. */
    public Builder setResent(boolean isResent) {
      return setBoolean("resent", isResent);
    }

    /**
     * Numbers the live reports of one book and one {@link Reconciler} from 1, so that several can
     * be in flight. One whose number has been reached changes nothing, and is a {@code DUPLICATE}.
     *
     * @param awaitsPrevious whether it is {@code OUT_OF_ORDER} until the previous number is booked.
     *     Pass false once every earlier report has its final outcome.
     */
    public Builder setNumber(long number, boolean awaitsPrevious) {
      return setLong("number", number).setBoolean("awaitsPrevious", awaitsPrevious);
    }

    /**
     * Marks a drop copy, which is compared with the book's executions and never booked. If it has a
     * {@linkplain #setNumber number} and no source books it within 2 s, all sources are suspended,
     * and the book halts unless their statements list it.
     */
    public Builder setCopy(boolean isCopy) {
      return setBoolean("copy", isCopy);
    }

    /**
     * Returns the report.
     *
     * @throws IllegalArgumentException if a value that its type needs is missing
     */
    public OrderReport build() {
      OrderReport report = value.get();
      if (report.isExecution() && (report.executionId.isEmpty() || report.timeMs <= 0)) {
        throw new IllegalArgumentException(report + " must have an executionId and a timeMs");
      }
      if (report.isAmendment() && report.referenceId.isEmpty()) {
        throw new IllegalArgumentException(report + " must have a referenceId");
      }
      if (!report.isExecution() && report.orderId.isEmpty()) {
        throw new IllegalArgumentException(report + " must have an orderId");
      }
      return report;
    }

    Builder setType(ReportType type) {
      value.setEnum(SCHEMA.getEnumField("type", ReportType.class), type);
      return this;
    }

    private Builder setQuantity(String name, long quantity) {
      if (quantity < 0) {
        throw new IllegalArgumentException(name + "=" + quantity + " must not be negative");
      }
      return setLong(name, quantity);
    }

    private Builder setLong(String name, long number) {
      value.setLong(SCHEMA.getLongField(name), number);
      return this;
    }

    private Builder setBoolean(String name, boolean flag) {
      value.setBoolean(SCHEMA.getBooleanField(name), flag);
      return this;
    }

    private Builder setString(String name, String text) {
      value.setString(SCHEMA.getBytesField(name), text);
      return this;
    }
  }
}
