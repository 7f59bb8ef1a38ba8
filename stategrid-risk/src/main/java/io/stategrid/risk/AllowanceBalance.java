package io.stategrid.risk;

import io.stategrid.Limits;
import io.stategrid.risk.Allowance.State;
import io.stategrid.risk.AllowanceProcessors.Reply;
import io.stategrid.risk.AllowanceProcessors.Report;
import java.util.ArrayList;
import java.util.List;

/**
 * A holder's totals and unrecorded orders in one book. Not thread-safe. What is granted is first
 * unverified, then usable, and then consumed or returned.
 */
final class AllowanceBalance {
  private static final int MAX_UNRECORDED_COUNT = 256;
  private static final int INSTRUMENT = 0;
  private static final int QUANTITY = 1;
  private static final int PRICE = 2;
  private static final int AMOUNT = 3;
  private static final int BOOK_SEQUENCE = 4;
  private static final int TIME_MS = 5;
  private static final int MARK_PRICE = 6;
  private static final int EXPOSURE = 7;
  private static final int WORST_NET_AMOUNT = 8;
  private static final int NET_LIMIT = 9;
  private static final int ORDER_LENGTH = 10;

  /** Leaves room for the other components of a {@link Report}. */
  private static final int MAX_RECORDS_LENGTH = Limits.MAX_VALUE_LENGTH - 512;

  final long holderId;
  private final String holder;

  /** The numbers of one order are adjacent, so that a charge touches two cache lines. */
  private final long[] orders = new long[MAX_UNRECORDED_COUNT * ORDER_LENGTH];

  private final String[] orderIds = new String[MAX_UNRECORDED_COUNT];
  private long acceptedCount;

  /** The count at which the ring last restarted, so that a rare order reuses its first entry. */
  private long ringStartCount;

  private long recordedCount;
  private long grantedTotal;
  private long returnedTotal;
  private long acknowledgedReturnedTotal;
  private long usableAmount;
  private long demandedAmount;
  private long unverifiedAmount;
  private long positionLimitEpoch;
  private long acceptedCountAtEpoch;
  private long acknowledgedEpoch;
  private long markEpoch;
  private long acceptedCountAtMarkEpoch;
  private State state = State.ACTIVE;
  private boolean hasReported;

  AllowanceBalance(long holderId, String holder) {
    this.holderId = holderId;
    this.holder = holder;
  }

  /** Charges an order in full, and returns false if it does not fit. Allocates nothing. */
  boolean tryCharge(
      long instrument, long quantity, long price, String orderId, long amount, long bookSequence) {
    demandedAmount += Math.min(amount, Long.MAX_VALUE - demandedAmount);
    if (state != State.ACTIVE
        || amount > usableAmount
        || acceptedCount - recordedCount == MAX_UNRECORDED_COUNT) {
      return false;
    }
    usableAmount -= amount;
    stageOrder(instrument, quantity, price, orderId);
    int offset = getRingIndex(acceptedCount++) * ORDER_LENGTH;
    orders[offset + AMOUNT] = amount;
    orders[offset + BOOK_SEQUENCE] = bookSequence;
    return true;
  }

  /** Writes the next free entry. A call before the check's reads overlaps their cache misses. */
  void stageOrder(long instrument, long quantity, long price, String orderId) {
    if (acceptedCount - recordedCount < MAX_UNRECORDED_COUNT) {
      int index = getRingIndex(acceptedCount);
      orders[index * ORDER_LENGTH + INSTRUMENT] = instrument;
      orders[index * ORDER_LENGTH + QUANTITY] = quantity;
      orders[index * ORDER_LENGTH + PRICE] = price;
      orderIds[index] = orderId;
    }
  }

  private int getRingIndex(long count) {
    return (int) ((count - ringStartCount) % MAX_UNRECORDED_COUNT);
  }

  /** Keeps what the check of the last charged order has read, for its {@link Decision}. */
  void describeLastCheck(
      long timeMs, long markPrice, long exposure, long worstNetAmount, long netLimit) {
    int offset = getRingIndex(acceptedCount - 1) * ORDER_LENGTH;
    orders[offset + TIME_MS] = timeMs;
    orders[offset + MARK_PRICE] = markPrice;
    orders[offset + EXPOSURE] = exposure;
    orders[offset + WORST_NET_AMOUNT] = worstNetAmount;
    orders[offset + NET_LIMIT] = netLimit;
  }

  /** Returns the value of the orders since the last call, including those that did not fit. */
  long takeDemandedAmount() {
    long amount = demandedAmount;
    demandedAmount = 0;
    return amount;
  }

  /** Makes the unverified amount usable, or returns it. */
  void settleRefill(boolean isVerified) {
    usableAmount += isVerified ? unverifiedAmount : 0;
    returnedTotal += isVerified ? 0 : unverifiedAmount;
    unverifiedAmount = 0;
  }

  /** Returns what is usable above {@code amount}. It is debited before any report has it. */
  void returnExcess(long amount) {
    returnedTotal += usableAmount - amount;
    usableAmount = amount;
  }

  /**
   * Takes the {@link BookControls#positionLimitEpoch} of a read, which every later check sees too.
   */
  void observePositionLimits(long epoch) {
    if (epoch > positionLimitEpoch) {
      positionLimitEpoch = epoch;
      acceptedCountAtEpoch = acceptedCount;
    }
  }

  /** Works as {@link #observePositionLimits}, for the {@link BookControls#markEpoch}. */
  void observeMarkEpoch(long epoch) {
    if (epoch > markEpoch) {
      markEpoch = epoch;
      acceptedCountAtMarkEpoch = acceptedCount;
    }
  }

  /** Accepts no further order, even after a late grant. */
  void stopOrders() {
    if (state == State.ACTIVE) {
      state = hasReported ? State.REVOKED : State.ENDED;
    }
  }

  /** Returns whether the owner lacks an order, a return or the final report. */
  boolean hasChanges() {
    return recordedCount < acceptedCount
        || acknowledgedReturnedTotal != returnedTotal
        || acknowledgedEpoch < positionLimitEpoch
        || state == State.REVOKED;
  }

  Report createReport(long requestedAmount) {
    hasReported = true;
    List<OrderRecord> records = new ArrayList<>();
    long endCount = recordedCount;
    for (int length = 0; endCount < acceptedCount; endCount++) {
      int index = getRingIndex(endCount);
      length += OrderRecord.FIXED_LENGTH + orderIds[index].length();
      if (length > MAX_RECORDS_LENGTH) {
        break;
      }
      int offset = index * ORDER_LENGTH;
      OrderArguments order =
          new OrderArguments(
              orders[offset + INSTRUMENT],
              orders[offset + QUANTITY],
              orders[offset + PRICE],
              orderIds[index]);
      records.add(
          new OrderRecord(
              order,
              orders[offset + AMOUNT],
              orders[offset + BOOK_SEQUENCE],
              new DecisionRows.Observation(
                  orders[offset + MARK_PRICE],
                  orders[offset + EXPOSURE],
                  orders[offset + WORST_NET_AMOUNT],
                  orders[offset + NET_LIMIT]),
              orders[offset + TIME_MS]));
    }
    return new Report(
        holderId,
        holder,
        grantedTotal,
        grantedTotal + requestedAmount,
        returnedTotal,
        recordedCount,
        OrderRecord.encodeRecords(records),
        state != State.ACTIVE && endCount == acceptedCount,
        endCount >= acceptedCountAtEpoch ? positionLimitEpoch : acknowledgedEpoch,
        endCount >= acceptedCountAtMarkEpoch ? markEpoch : 0);
  }

  /** Returns whether {@code reply} has granted anything. */
  boolean applyReply(Report report, Reply reply) {
    if (reply.state() != State.ACTIVE) {
      state = reply.state();
    }
    if (isFinished()) {
      // An operator's release ends it too, and takes over the unrecorded orders.
      recordedCount = state == State.ENDED && report.last() ? acceptedCount : recordedCount;
      return false;
    }
    recordedCount = reply.recordedCount();
    ringStartCount = recordedCount == acceptedCount ? acceptedCount : ringStartCount;
    acknowledgedReturnedTotal = report.returnedTotal();
    acknowledgedEpoch = report.positionLimitEpoch();
    long grantedAmount = reply.grantedTotal() - grantedTotal;
    grantedTotal += grantedAmount;
    unverifiedAmount += grantedAmount;
    return grantedAmount > 0;
  }

  /** Returns whether the book may know the allowance. */
  boolean hasReported() {
    return hasReported;
  }

  boolean isActive() {
    return state == State.ACTIVE;
  }

  /** Returns whether no further report can change anything. */
  boolean isFinished() {
    return state == State.ENDED || state == State.LOST;
  }

  long getGrantedTotal() {
    return grantedTotal;
  }

  long getUsableAmount() {
    return usableAmount;
  }

  long getAcceptedCount() {
    return acceptedCount;
  }

  long getRecordedCount() {
    return recordedCount;
  }
}
