package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.EnumField;
import io.stategrid.LongField;
import io.stategrid.Table;
import java.time.Duration;

/**
 * What a book has granted to one incarnation of a holder, whose id is the row key. The totals are
 * cumulative, so a repeated or late update changes nothing. They wrap around, so only their
 * differences have a meaning.
 *
 * @param holder the name that {@link OrderChecker#openAllowance} was given
 * @param consumedTotal the charges of the recorded orders
 * @param revokedStatementId the statement id, at the revocation, of the source named {@code holder}
 * @param positionLimitEpoch the book's count of added position limits that the holder has seen. Its
 *     earlier orders are recorded.
 * @param markEpoch the same for the epochs in which the book measures the rises of its marks
 */
public record Allowance(
    String holder,
    State state,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long grantedTotal,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long consumedTotal,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long returnedTotal,
    long recordedOrderCount,
    long lossEpoch,
    long revokedStatementId,
    long positionLimitEpoch,
    long markEpoch) {
  /** The stages of an allowance. */
  public enum State {
    ACTIVE,
    /** It accepts no order. A live holder ends it; otherwise only a release does. */
    REVOKED,
    /** An accepted loss has removed some of its updates, so only a release ends it. */
    LOST,
    /** It holds nothing, and has no row. */
    ENDED
  }

  /** Rejects the late updates of an ended allowance. */
  record Tombstone(boolean ended) {}

  public static final Table<Allowance> TABLE = Table.of("risk.allowances", Allowance.class);
  static final Table<Tombstone> TOMBSTONE_TABLE =
      Table.ofReplicasOnly("risk.ended_allowances", Tombstone.class, Duration.ofDays(7));

  static final EnumField<Allowance, State> STATE =
      TABLE.getSchema().getEnumField("state", State.class);
  static final LongField<Allowance> GRANTED = TABLE.getSchema().getLongField("grantedTotal");
  static final LongField<Allowance> CONSUMED = TABLE.getSchema().getLongField("consumedTotal");
  static final LongField<Allowance> RETURNED = TABLE.getSchema().getLongField("returnedTotal");
  static final LongField<Allowance> RECORDED_COUNT =
      TABLE.getSchema().getLongField("recordedOrderCount");
  static final LongField<Allowance> POSITION_LIMIT_EPOCH =
      TABLE.getSchema().getLongField("positionLimitEpoch");
  static final LongField<Allowance> MARK_EPOCH = TABLE.getSchema().getLongField("markEpoch");
  static final LongField<Allowance> LOSS_EPOCH = TABLE.getSchema().getLongField("lossEpoch");
  static final LongField<Allowance> REVOKED_STATEMENT_ID =
      TABLE.getSchema().getLongField("revokedStatementId");

  /** Creates a row as release 0.4 stored it. */
  public Allowance(
      String holder,
      State state,
      long grantedTotal,
      long consumedTotal,
      long returnedTotal,
      long recordedOrderCount,
      long lossEpoch,
      long revokedStatementId,
      long positionLimitEpoch) {
    this(
        holder,
        state,
        grantedTotal,
        consumedTotal,
        returnedTotal,
        recordedOrderCount,
        lossEpoch,
        revokedStatementId,
        positionLimitEpoch,
        0);
  }

  /**
   * Returns what covers its unrecorded orders. The book's worst cases count that amount, times the
   * largest rise of a mark or an FX rate that those orders can have had.
   */
  public long getHeldAmount() {
    return grantedTotal - consumedTotal - returnedTotal;
  }
}
