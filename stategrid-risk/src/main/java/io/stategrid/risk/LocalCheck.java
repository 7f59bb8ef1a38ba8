package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.AllowanceProcessors.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Decides the orders of one book from its allowance and two proven reads. Its monitor guards it and
 * its {@link AllowanceBalance}, and is never held during a wait.
 */
final class LocalCheck {
  /** The holders of one thread's reads. */
  private static final class Rows {
    final Row<HierarchyRows.Head> head = Hierarchy.createHeadRow();
    final Row<HaltSet> firmHalts = HaltSet.createRow(RiskScope.FIRM);
    final Row<HaltSet> parentHalts = HaltSet.TABLE.newRow();
    final Row<?>[] firmRows = {head, firmHalts, parentHalts};
    final BookTotalRows totals = new BookTotalRows();
    final Row<Allowance> allowance = Allowance.TABLE.newRow();
    final Row<Position> position = Position.TABLE.newRow();
    final Row<PositionTerms> terms = PositionTerms.TABLE.newRow();
    final Row<BookControls.PositionLimit> positionLimit = BookControls.POSITION_TABLE.newRow();
    final Row<OpenOrder> order = OpenOrder.TABLE.newRow();
    final Row<?>[] headRows = {head};

    /** The rows of the book, and then the firm's head. */
    final Row<?>[] plainRows = {
      totals.exposure, totals.limit, totals.controls, allowance, position, order, head
    };

    final Row<?>[] allRows = {
      totals.exposure,
      totals.limit,
      totals.controls,
      allowance,
      position,
      order,
      terms,
      positionLimit,
      head
    };
    final long[] routingKeys = new long[allRows.length];
    final ReadStatus[] statuses = new ReadStatus[allRows.length];
  }

  private static final ThreadLocal<Rows> ROWS = ThreadLocal.withInitial(Rows::new);

  /** Is read, and ignored, in place of an id that may be no valid row key. */
  private static final String PLACEHOLDER_ID = "-";

  private static final long NO_VERSION = -1;
  private static final long MILLISECOND_NS = 1_000_000;

  final long book;
  final AllowanceBalance balance;

  private final Grid grid;
  private final Timer timer;

  private final RecentOrderIds recentIds = new RecentOrderIds();
  private @Nullable Reply reply;
  private long reportTimeNs;

  /** The owner's wall time at {@link #replyTimeNs}. */
  private long replyWallTimeMs;

  private long replyTimeNs;

  /** Links the checks whose balance the agent has yet to look at. */
  @Nullable LocalCheck nextChanged;

  private final AtomicReference<@Nullable LocalCheck> lastChanged;
  private boolean isChanged;

  private long hierarchyVersion;
  private String parentKey = RiskScope.FIRM.getRowKey();
  private PeriodicSum.Total[] parentTotals = {};
  private boolean isListed;
  private boolean hasPositionLimits;

  /** The {@link HierarchyRows.Head#haltVersion} of the next two fields. */
  private long haltVersion = NO_VERSION;

  private RiskStatus firmHaltStatus = RiskStatus.HALTED;
  private RiskStatus parentHaltStatus = RiskStatus.HALTED;

  LocalCheck(
      Grid grid,
      Timer timer,
      long book,
      AllowanceBalance balance,
      AtomicReference<@Nullable LocalCheck> lastChanged) {
    this.lastChanged = lastChanged;
    this.grid = grid;
    this.timer = timer;
    this.book = book;
    this.balance = balance;
  }

  /** Pushes this check on the agent's stack, unless it is there. Call it with the monitor. */
  void markChanged() {
    if (!isChanged) {
      isChanged = true;
      do {
        nextChanged = lastChanged.get();
      } while (!lastChanged.compareAndSet(nextChanged, this));
    }
  }

  /** Follows the removal of this check from that stack, and returns the next one. */
  synchronized @Nullable LocalCheck takeNextChanged() {
    isChanged = false;
    return nextChanged;
  }

  /** Keeps the owner's reply to a report that ran between {@code sendTimeNs} and {@code nowNs}. */
  void setReply(Reply newReply, long sendTimeNs, long nowNs) {
    reply = newReply;
    reportTimeNs = sendTimeNs;
    replyTimeNs = nowNs;
    // The round trip bounds the owner's clock. After a slow one, this host's clock is more precise.
    replyWallTimeMs =
        Math.clamp(
            timer.getWallTimeMs(),
            newReply.wallTimeMs(),
            newReply.wallTimeMs() + Math.ceilDiv(nowNs - sendTimeNs, MILLISECOND_NS));
  }

  /** Accepts no order until the next reply. */
  synchronized void clearReply() {
    reply = null;
  }

  /** Starts to close the allowance. */
  synchronized void stopOrders() {
    balance.stopOrders();
    markChanged();
  }

  /** Keeps the completed sums of the book's limited parents in one version of the hierarchy. */
  void setParents(Hierarchy hierarchy, List<PeriodicSum.Total> totals, boolean isBookListed) {
    if (hierarchyVersion != hierarchy.version()) {
      hierarchyVersion = hierarchy.version();
      parentKey = hierarchy.getParentScope(book).getRowKey();
      haltVersion = NO_VERSION;
    }
    parentTotals = totals.toArray(PeriodicSum.Total[]::new);
    isListed = isBookListed;
  }

  /** See {@link OrderChecker#tryReserve}. */
  synchronized RiskStatus tryReserve(long instrument, long quantity, long price, String orderId) {
    long idHash = RecentOrderIds.computeHash(orderId);
    if (recentIds.containsHash(idHash)) {
      return RiskStatus.DUPLICATE;
    }
    Reply owner = reply;
    if (owner == null || !balance.isActive()) {
      return RiskStatus.NO_ALLOWANCE;
    }
    Rows rows = ROWS.get();
    boolean isPlainId = isPlainId(orderId);
    rows.order.setKey(isPlainId ? orderId : PLACEHOLDER_ID);
    balance.stageOrder(instrument, quantity, price, orderId);
    if (!readBookAndHead(rows, instrument) || !readHalts(rows)) {
      return RiskStatus.STALE_COPY;
    }
    long nowNs = timer.getTimeNs();
    // The owner's clock has advanced by at most this much, even if a time daemon slews this one.
    long elapsedMs = (nowNs - reportTimeNs) / MILLISECOND_NS * 9 / 8 + 2;
    RiskStatus status = checkState(rows, owner, nowNs, elapsedMs);
    if (status != RiskStatus.APPLIED) {
      return status;
    }
    if (isPlainId && rows.order.exists()) {
      return RiskStatus.DUPLICATE;
    }
    if (!hasValidMark(rows, owner, instrument, elapsedMs)) {
      return RiskStatus.NO_VALID_MARK;
    }
    long markPrice = rows.position.getLong(Position.MARK_PRICE);
    long amount = OrderLimits.computeAmount(rows.terms, instrument, quantity, price, markPrice);
    status = OrderLimits.compareTerms(rows.totals.controls, amount, price, markPrice);
    if (status != RiskStatus.APPLIED) {
      return status;
    }
    if ((hasPositionLimits && rows.positionLimit.exists())
        || !isPlainId
        || !OrderLimits.isLocalQuantity(rows.totals, rows.position, rows.terms, quantity)) {
      return RiskStatus.OWNER_REQUIRED;
    }
    markChanged();
    BookTotalRows totals = rows.totals;
    if (!balance.tryCharge(
        instrument,
        quantity,
        price,
        orderId,
        amount,
        BookRows.getSequence(totals.exposure, totals.limit))) {
      return RiskStatus.NO_ALLOWANCE;
    }
    recentIds.addHash(idHash);
    balance.describeLastCheck(
        replyWallTimeMs + (nowNs - replyTimeNs) / MILLISECOND_NS,
        markPrice,
        totals.exposure.getLong(BookExposure.EXPOSURE),
        WorstCases.computeNetAmount(
            totals.exposure,
            totals.limit,
            totals.controls,
            WorstCases.getDirection(quantity, markPrice)),
        totals.limit.getLong(BookLimit.LIMIT));
    return RiskStatus.APPLIED;
  }

  /** Returns whether a halt of the book or of a parent admits only closing orders. */
  synchronized boolean isReduceOnly(BookTotalRows totals) {
    Rows rows = ROWS.get();
    if (grid.tryRead(Firm.KEY, rows.headRows) != ReadStatus.STALE) {
      var _ = readHalts(rows); // A stale copy leaves the last halts.
    }
    return firmHaltStatus == RiskStatus.REDUCE_ONLY
        || parentHaltStatus == RiskStatus.REDUCE_ONLY
        || (totals.controls.getBoolean(BookControls.HAS_HALTS)
            && !totals.limit.getBoolean(BookLimit.HALTED));
  }

  /** Reads the terms and the position limit only if they can exist. Returns false if stale. */
  private boolean readBookAndHead(Rows rows, long instrument) {
    rows.allowance.setKey(balance.holderId);
    rows.position.setKey(instrument);
    while (true) {
      boolean readsAll = hasPositionLimits || Firm.hasTerms(instrument);
      if (readsAll) {
        rows.terms.setKey(instrument);
        rows.positionLimit.setKey(instrument);
      }
      Row<?>[] batch = readsAll ? rows.allRows : rows.plainRows;
      Arrays.fill(rows.routingKeys, book);
      rows.routingKeys[batch.length - 1] = Firm.KEY;
      if (grid.tryReadBatch(rows.routingKeys, batch, rows.statuses, batch.length) > 0) {
        return false;
      }
      hasPositionLimits = rows.totals.controls.getLong(BookControls.POSITION_LIMIT_COUNT) > 0;
      if (readsAll || !hasPositionLimits) {
        return true;
      }
    }
  }

  /**
   * Reads the halts only if the head, which has just been read, shows that they have changed.
   * Returns false if stale.
   */
  private boolean readHalts(Rows rows) {
    if (rows.head.getLong(HierarchyRows.HALT_VERSION) != haltVersion) {
      rows.parentHalts.setKey(parentKey);
      if (grid.tryRead(Firm.KEY, rows.firmRows) == ReadStatus.STALE) {
        return false;
      }
      haltVersion = rows.head.getLong(HierarchyRows.HALT_VERSION);
      firmHaltStatus = HaltSet.checkOrder(rows.firmHalts, false);
      parentHaltStatus = HaltSet.checkOrder(rows.parentHalts, false);
    }
    return true;
  }

  private RiskStatus checkState(Rows rows, Reply owner, long nowNs, long elapsedMs) {
    boolean isVerifiedVersion = rows.head.getLong(HierarchyRows.VERSION) == hierarchyVersion;
    if (firmHaltStatus == RiskStatus.HALTED
        || (isVerifiedVersion && parentHaltStatus == RiskStatus.HALTED)
        || rows.totals.limit.getBoolean(BookLimit.HALTED)) {
      return RiskStatus.HALTED;
    }
    if (rows.totals.limit.getInt(BookLimit.UNRECONCILED_ORDER_COUNT) != 0
        || rows.totals.controls.getBoolean(BookControls.HAS_LAGGING_SOURCE)) {
      return RiskStatus.UNRECONCILED;
    }
    if (!rows.allowance.exists()
        || rows.allowance.getEnum(Allowance.STATE) != Allowance.State.ACTIVE
        || rows.allowance.getLong(Allowance.GRANTED) - balance.getGrantedTotal() < 0
        || elapsedMs >= owner.validityMs()
        || !isVerifiedVersion) {
      return RiskStatus.NO_ALLOWANCE;
    }
    boolean fitsParents = isListed;
    for (PeriodicSum.Total total : parentTotals) {
      if (total.isExpired(nowNs)) {
        return RiskStatus.NO_ALLOWANCE;
      }
      fitsParents &= total.getHeadroom() >= 0;
    }
    boolean isReduceOnly =
        firmHaltStatus != RiskStatus.APPLIED
            || parentHaltStatus != RiskStatus.APPLIED
            || rows.totals.controls.getBoolean(BookControls.HAS_HALTS);
    return isReduceOnly
            || !fitsParents
            || UnmarkedPositions.hasPositions(rows.totals.controls)
            || rows.totals.computeHeadroom() < 0
            || rows.head.getLong(HierarchyRows.LOSS_EPOCH) != owner.lossEpoch()
            || grid.getLossEpoch() != owner.lossEpoch()
        ? RiskStatus.OWNER_REQUIRED
        : RiskStatus.APPLIED;
  }

  private static boolean hasValidMark(Rows rows, Reply owner, long instrument, long elapsedMs) {
    return Marks.hasValidPrice(
            rows.position,
            rows.totals.limit,
            owner.partitionTimeMs() + elapsedMs,
            owner.lastRebootTimeMs())
        && (!Firm.hasTerms(instrument)
            || (rows.terms.exists()
                && Marks.hasValidRate(
                    rows.terms, rows.totals.limit, owner.wallTimeMs() + elapsedMs)));
  }

  /**
   * Returns whether the id is certain to be a valid row key, since its record cannot be refused.
   */
  private static boolean isPlainId(String orderId) {
    for (int index = 0; index < orderId.length(); index++) {
      if (orderId.charAt(index) < ' ' || orderId.charAt(index) > '~') {
        return false;
      }
    }
    return !orderId.isEmpty() && orderId.length() <= OrderRecord.MAX_ID_LENGTH;
  }
}
