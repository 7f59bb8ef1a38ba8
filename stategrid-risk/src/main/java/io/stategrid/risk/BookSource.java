package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * The only writer of some of a book's orders and executions. The row key is its name.
 *
 * @param suspended whether the book may differ from the source's venue
 * @param statementId rises with each suspension, each new statement and each new cutoff
 * @param begun whether {@code statementId} belongs to a statement
 * @param writerId the process whose live reports are in order
 * @param cursorMs the {@link Statement#cursorMs} of the last complete statement, or 0
 * @param cutoffMs the book's cutoff when this row was last checked
 * @param cutoffStatementId the {@code statementId} at which that cutoff took effect
 * @param lossEpoch the partition's loss epoch when this row was last checked
 * @param leaseExpiryMs the partition time at which the source counts as suspended
 * @param createTimeMs the wall time of the source's registration
 * @param upgraded whether an earlier release may have booked or imported its executions
 * @param suspendTimeMs the wall time of the last event after which a report may be missing
 * @param fileTimeMs the time of the current statement if it is from a file, and otherwise 0
 * @param unlistedCount the number of live trades that no statement has listed
 * @param dueCount the number of those that precede the current statement
 * @param reportWriterId the sender of the last numbered report
 * @param reportNumber its {@link OrderReport#number}
 * @param begunStatementId the id of the last statement, unless a new cutoff has voided it
 * @param earliestLiveTimeMs the earliest time of a live trade since that statement's begin, or 0
 * @param formerCursorMs while {@code cursorMs} is 0, the time from which a stored trade may lack an
 *     amendment; or 0
 * @param lastFileTimeMs the time of the last complete statement from a file, or 0
 * @param clockLeadMs the most by which a live report's time has been ahead of the wall time
 * @param resumed whether the source has resumed since {@code suspendTimeMs}
 * @param hasActiveWriter whether the writer has renewed or begun a statement since it last
 *     suspended the source, as it does at its close
 * @param followsLoss whether no statement has begun since an accepted loss
 * @param memberId the member that has last renewed the lease, or 0
 * @param clockLagMs the least by which the venue's clock was behind at its last acknowledgement of
 *     a granted order
 * @param lastTradeTimeMs the venue's time of its newest trade, or 0
 * @param lagNumber counts the writer's changes of {@link Reconciler#submitLag}; odd during a lag
 * @param replyLagMs the lag of the last {@link Reconciler#recordVenueTime}, whose clock may not be
 *     that of the executions
 */
record BookSource(
    boolean suspended,
    long statementId,
    boolean begun,
    long writerId,
    long cursorMs,
    long cutoffMs,
    long cutoffStatementId,
    long lossEpoch,
    long leaseExpiryMs,
    long createTimeMs,
    boolean upgraded,
    long suspendTimeMs,
    long fileTimeMs,
    long unlistedCount,
    long dueCount,
    long reportWriterId,
    long reportNumber,
    long begunStatementId,
    long earliestLiveTimeMs,
    long formerCursorMs,
    long lastFileTimeMs,
    long clockLeadMs,
    boolean resumed,
    boolean hasActiveWriter,
    boolean followsLoss,
    long memberId,
    long clockLagMs,
    long lastTradeTimeMs,
    long lagNumber,
    long replyLagMs) {
  static final Table<BookSource> TABLE = Table.ofReplicasOnly("risk.sources", BookSource.class);

  private static final Schema<BookSource> SCHEMA = TABLE.getSchema();
  static final BooleanField<BookSource> SUSPENDED = SCHEMA.getBooleanField("suspended");
  static final LongField<BookSource> STATEMENT_ID = SCHEMA.getLongField("statementId");
  static final BooleanField<BookSource> BEGUN = SCHEMA.getBooleanField("begun");
  static final LongField<BookSource> WRITER_ID = SCHEMA.getLongField("writerId");
  static final LongField<BookSource> CURSOR_MS = SCHEMA.getLongField("cursorMs");
  static final LongField<BookSource> CUTOFF_MS = SCHEMA.getLongField("cutoffMs");
  static final LongField<BookSource> CUTOFF_STATEMENT_ID = SCHEMA.getLongField("cutoffStatementId");
  static final LongField<BookSource> LOSS_EPOCH = SCHEMA.getLongField("lossEpoch");
  static final LongField<BookSource> LEASE_EXPIRY_MS = SCHEMA.getLongField("leaseExpiryMs");
  static final LongField<BookSource> CREATE_TIME_MS = SCHEMA.getLongField("createTimeMs");
  static final BooleanField<BookSource> UPGRADED = SCHEMA.getBooleanField("upgraded");
  static final LongField<BookSource> SUSPEND_TIME_MS = SCHEMA.getLongField("suspendTimeMs");
  static final LongField<BookSource> FILE_TIME_MS = SCHEMA.getLongField("fileTimeMs");
  static final LongField<BookSource> UNLISTED_COUNT = SCHEMA.getLongField("unlistedCount");
  static final LongField<BookSource> DUE_COUNT = SCHEMA.getLongField("dueCount");

  static final LongField<BookSource> REPORT_WRITER_ID = SCHEMA.getLongField("reportWriterId");
  static final LongField<BookSource> REPORT_NUMBER = SCHEMA.getLongField("reportNumber");
  static final LongField<BookSource> BEGUN_STATEMENT_ID = SCHEMA.getLongField("begunStatementId");
  static final LongField<BookSource> EARLIEST_LIVE_TIME_MS =
      SCHEMA.getLongField("earliestLiveTimeMs");
  static final LongField<BookSource> FORMER_CURSOR_MS = SCHEMA.getLongField("formerCursorMs");
  static final LongField<BookSource> LAST_FILE_TIME_MS = SCHEMA.getLongField("lastFileTimeMs");
  static final LongField<BookSource> CLOCK_LEAD_MS = SCHEMA.getLongField("clockLeadMs");
  static final BooleanField<BookSource> RESUMED = SCHEMA.getBooleanField("resumed");
  static final BooleanField<BookSource> HAS_ACTIVE_WRITER =
      SCHEMA.getBooleanField("hasActiveWriter");
  static final BooleanField<BookSource> FOLLOWS_LOSS = SCHEMA.getBooleanField("followsLoss");
  static final LongField<BookSource> MEMBER_ID = SCHEMA.getLongField("memberId");
  static final LongField<BookSource> CLOCK_LAG_MS = SCHEMA.getLongField("clockLagMs");
  static final LongField<BookSource> LAST_TRADE_TIME_MS = SCHEMA.getLongField("lastTradeTimeMs");
  static final LongField<BookSource> LAG_NUMBER = SCHEMA.getLongField("lagNumber");
  static final LongField<BookSource> REPLY_LAG_MS = SCHEMA.getLongField("replyLagMs");
}
