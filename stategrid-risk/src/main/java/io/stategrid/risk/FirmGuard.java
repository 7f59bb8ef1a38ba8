package io.stategrid.risk;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;

/**
 * What the firm's rows mean for a caller that reads none of them. {@link FirmPropagation} publishes
 * it as a cluster value, which also reaches a book that is unavailable or does not exist yet. The
 * row is under {@link Firm#KEY}. See journal/decisions/firm-guard.md.
 *
 * @param value a version above the flags, so that no value recurs; 0 until the first flag
 * @param detachVersion increases with each detachment, which fences every listing in progress
 */
record FirmGuard(long value, long detachVersion) {
  /** The guard, and whether the hierarchy lists the requested book, at one version. */
  record Snapshot(long value, long detachVersion, long lossEpoch, boolean isListed) {}

  /**
   * Asks for a {@link Snapshot}.
   *
   * @param detachesBook whether it increases {@code detachVersion}, unless the book is listed
   */
  record Request(long book, boolean detachesBook) {}

  static final String VALUE_NAME = "risk.firm_guard";
  static final Table<FirmGuard> TABLE = Table.ofReplicasOnly("risk.firm_guard", FirmGuard.class);

  /** Brings the row up to date with the firm's halts and limits. */
  static final Processor<Request, Snapshot> REFRESH =
      Processor.of(
              "risk.refresh_firm_guard", 1, Request.class, Snapshot.class, FirmGuard::refreshRow)
          .withoutMemoryLimit();

  private static final long KEY = 0;
  private static final long HALTED = 1;
  private static final long HAS_HALTS = 2;
  private static final long HAS_LIMIT = 4;
  private static final int FLAG_BIT_COUNT = 3;
  private static final long FLAG_MASK = (1 << FLAG_BIT_COUNT) - 1;

  /**
   * Returns why the book grants nothing to a caller that verifies no parent, or {@code APPLIED}.
   */
  static RiskStatus checkUnverifiedCaller(ProcessorContext context, Row<BookControls> controls) {
    if (controls.getBoolean(BookControls.NEEDS_VERIFICATION)) {
      return RiskStatus.VERIFICATION_REQUIRED;
    }
    long value = context.getClusterValue(VALUE_NAME);
    if ((value & HALTED) != 0) {
      return RiskStatus.HALTED;
    }
    return hasLimit(value) && !controls.getBoolean(BookControls.IS_DETACHED)
        ? RiskStatus.UNLISTED_BOOK
        : RiskStatus.APPLIED;
  }

  /** Returns whether the firm has a halt of either kind that the book's callers may not read. */
  static boolean hasHalts(ProcessorContext context, Row<BookControls> controls) {
    return (context.getClusterValue(VALUE_NAME) & HAS_HALTS) != 0
        && !controls.getBoolean(BookControls.NEEDS_VERIFICATION);
  }

  static boolean hasFlags(long value) {
    return (value & FLAG_MASK) != 0;
  }

  static boolean hasLimit(long value) {
    return (value & HAS_LIMIT) != 0;
  }

  static long getDetachVersion(ProcessorContext context) {
    return context.getRow(TABLE, KEY).get().detachVersion();
  }

  private static void refreshRow(
      ProcessorContext context, Value<Request> arguments, Value<Snapshot> result) {
    HaltProcessor.haltFirmAfterLoss(context);
    Request request = arguments.get();
    boolean isListed = HierarchyRows.findEntry(context, request.book()) != null;
    Row<FirmGuard> row = context.getRow(TABLE, KEY);
    FirmGuard stored = row.get();
    long flags = computeFlags(context);
    FirmGuard guard =
        new FirmGuard(
            (stored.value & FLAG_MASK) == flags
                ? stored.value
                : computeNextVersion(context, stored.value >> FLAG_BIT_COUNT) << FLAG_BIT_COUNT
                    | flags,
            request.detachesBook() && !isListed
                ? computeNextVersion(context, stored.detachVersion)
                : stored.detachVersion);
    if (!guard.equals(stored)) {
      row.set(guard);
    }
    result.set(new Snapshot(guard.value, guard.detachVersion, context.getLossEpoch(), isListed));
  }

  private static long computeFlags(ProcessorContext context) {
    String key = RiskScope.FIRM.getRowKey();
    Row<HaltSet> halts = context.getRow(HaltSet.TABLE, key);
    HierarchyRows.Limits limits =
        HierarchyRows.Limits.fromRow(context.getRow(HierarchyRows.LIMIT_TABLE, key));
    return (halts.getBoolean(HaltSet.HALTED) ? HALTED : 0)
        | (halts.exists() ? HAS_HALTS : 0)
        | (limits.equals(HierarchyRows.Limits.NONE) ? 0 : HAS_LIMIT);
  }

  /** With the time, a version is not issued again after an accepted loss. */
  private static long computeNextVersion(ProcessorContext context, long version) {
    return Math.max(version + 1, context.getPartitionTimeMs() * 1000);
  }
}
