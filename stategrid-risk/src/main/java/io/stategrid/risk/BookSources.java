package io.stategrid.risk;

import static io.stategrid.risk.BookSource.CUTOFF_MS;
import static io.stategrid.risk.BookSource.LEASE_EXPIRY_MS;
import static io.stategrid.risk.BookSource.LOSS_EPOCH;
import static io.stategrid.risk.BookSource.STATEMENT_ID;
import static io.stategrid.risk.BookSource.SUSPENDED;
import static io.stategrid.risk.BookSource.SUSPEND_TIME_MS;

import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.function.Predicate;

/** Registers, suspends and resumes the sources of a book. */
final class BookSources {
  /**
   * Lets a reservation check all sources without listing them, because neither the end of a lease,
   * a member's failure nor an accepted loss writes a row. The row at {@link #KEY} describes the
   * book. Those from 1 to its {@code holderCount} each have one source's expiry and member.
   *
   * @param expiryMs the earliest {@link BookSource#leaseExpiryMs}
   * @param lossEpoch the {@link BookSource#lossEpoch} of every source
   * @param createTimeMs the wall time of the first registration, which a source's removal keeps
   */
  record Lease(long expiryMs, long lossEpoch, long createTimeMs, long holderCount, long memberId) {
    static final Table<Lease> TABLE = Table.ofReplicasOnly("risk.source_leases", Lease.class);
    static final LongField<Lease> EXPIRY_MS = TABLE.getSchema().getLongField("expiryMs");
    static final LongField<Lease> EPOCH = TABLE.getSchema().getLongField("lossEpoch");
    static final LongField<Lease> HOLDER_COUNT = TABLE.getSchema().getLongField("holderCount");
    static final LongField<Lease> MEMBER_ID = TABLE.getSchema().getLongField("memberId");
    static final long KEY = 0;
  }

  /** Ends the key of the row that keeps a removed source's cursor. No name contains it. */
  private static final String REMOVED_SUFFIX = "\n";

  private BookSources() {}

  static boolean hasValidLease(ProcessorContext context, Row<BookLimit> limit) {
    return !limit.getBoolean(BookLimit.HAS_SOURCES)
        || (getRemainingLeaseMs(context, limit) > 0
            && !BookControls.getRow(context).getBoolean(BookControls.HAS_LAGGING_SOURCE));
  }

  /**
   * Returns the time until the first lease expires. It is 0 if one has, after an accepted loss, and
   * from a failure of a source's member until that source renews its lease.
   */
  static long getRemainingLeaseMs(ProcessorContext context, Row<BookLimit> limit) {
    if (!limit.getBoolean(BookLimit.HAS_SOURCES)) {
      return Long.MAX_VALUE;
    }
    Row<Lease> lease = context.getRow(Lease.TABLE, Lease.KEY);
    for (long key = lease.getLong(Lease.HOLDER_COUNT); key > Lease.KEY; key--) {
      Row<Lease> holder = context.getRow(Lease.TABLE, key);
      long renewalMs = holder.getLong(Lease.EXPIRY_MS) - Reconciler.LEASE_DURATION.toMillis();
      if (context.getMemberUptimeMs(holder.getLong(Lease.MEMBER_ID))
          < Math.max(0, context.getPartitionTimeMs() - renewalMs)) {
        return 0;
      }
    }
    return context.getLossEpoch() == lease.getLong(Lease.EPOCH)
        ? Math.max(0, lease.getLong(Lease.EXPIRY_MS) - context.getPartitionTimeMs())
        : 0;
  }

  /** Returns the members that have renewed the leases of the book's sources. */
  static List<Long> listLeaseMembers(ProcessorContext context) {
    List<Long> memberIds = new ArrayList<>();
    if (BookRows.getLimitRow(context).getBoolean(BookLimit.HAS_SOURCES)) {
      long holderCount = context.getRow(Lease.TABLE, Lease.KEY).getLong(Lease.HOLDER_COUNT);
      for (long key = holderCount; key > Lease.KEY; key--) {
        memberIds.add(context.getRow(Lease.TABLE, key).getLong(Lease.MEMBER_ID));
      }
    }
    return memberIds;
  }

  /** Returns the wall time before which no source has booked anything. */
  static long getFirstRegistrationMs(ProcessorContext context) {
    Row<Lease> lease = context.getRow(Lease.TABLE, Lease.KEY);
    return lease.exists() ? lease.get().createTimeMs() : context.getWallTimeMs();
  }

  /** Returns the source's current row. A new source is suspended. */
  static Row<BookSource> getSource(ProcessorContext context, String name) {
    Row<BookSource> source = context.getRow(BookSource.TABLE, name);
    if (!source.exists()) {
      checkName(name);
      // f50aa4d8 stored only the names of the sessions that had suspended a book.
      for (String storedName : getSuspension(context).get().listSessions()) {
        registerSource(context, storedName);
      }
      listUpgradedSessions(context).forEach(storedName -> registerSource(context, storedName));
      registerSource(context, name);
      saveSources(context);
    } else if (refreshSource(context, source)) {
      saveSources(context);
    }
    return source;
  }

  /** Makes an upgraded book wait for each gateway that it has had, as its first source does. */
  static void registerUpgradedSessions(ProcessorContext context) {
    listUpgradedSessions(context).stream().findFirst().ifPresent(name -> getSource(context, name));
  }

  /** The result is empty once the book has had a source, so a retired one does not return. */
  private static SortedSet<String> listUpgradedSessions(ProcessorContext context) {
    return !context.getRow(Lease.TABLE, Lease.KEY).exists() && BookUpgrade.isUpgraded(context)
        ? StoredSessions.listBookSessions(context)
        : Collections.emptySortedSet();
  }

  static void checkName(String name) {
    if (!name.lines().toList().equals(List.of(name))) {
      throw new IllegalArgumentException("source=" + name + " must be one line that is not empty");
    }
  }

  /** Suspends the source, or removes it without a statement. */
  static void setSuspended(ProcessorContext context, String name, boolean isSuspended) {
    Row<BookSource> source = getSource(context, name);
    if (isSuspended) {
      suspendSource(context, source, context.getWallTimeMs());
    } else {
      discardCursor(source);
      long cursorMs = source.getLong(BookSource.FORMER_CURSOR_MS);
      if (cursorMs != 0) {
        context
            .getRow(BookSource.TABLE, name + REMOVED_SUFFIX)
            .setLong(BookSource.FORMER_CURSOR_MS, cursorMs);
      }
      source.delete();
      saveSources(context);
    }
  }

  /**
   * Suspends the source, and invalidates its running statement.
   *
   * @param timeMs the wall time that a statement from a file must cover, or 0
   */
  static void suspendSource(ProcessorContext context, Row<BookSource> source, long timeMs) {
    markSuspended(context, source, timeMs);
    saveSources(context);
  }

  static void suspendAllSources(ProcessorContext context, long timeMs) {
    if (context.getRow(Lease.TABLE, Lease.KEY).exists()) {
      for (String name : listNames(context)) {
        markSuspended(context, context.getRow(BookSource.TABLE, name), timeMs);
      }
      saveSources(context);
    }
  }

  static void resumeSource(ProcessorContext context, Row<BookSource> source, boolean hasLease) {
    source.setBoolean(SUSPENDED, false);
    source.setBoolean(BookSource.RESUMED, true);
    source.setLong(BookSource.MEMBER_ID, hasLease ? context.getCallerMemberId() : 0);
    source.setLong(
        LEASE_EXPIRY_MS,
        hasLease
            ? context.getPartitionTimeMs() + Reconciler.LEASE_DURATION.toMillis()
            : Long.MAX_VALUE);
    saveSources(context);
  }

  /** The caller saves the sources. */
  static void setWriter(Row<BookSource> source, long writerId) {
    if (source.getLong(BookSource.WRITER_ID) != writerId) {
      source.setLong(BookSource.WRITER_ID, writerId);
      source.setLong(BookSource.LAG_NUMBER, 0);
    }
  }

  /** Returns whether the step repeats the notice of the lag that now stops the book. */
  static boolean isLagRepeated(Row<BookSource> source, SourceStep step) {
    return isLagging(source)
        && source.getLong(BookSource.WRITER_ID) == step.writerId()
        && source.getLong(BookSource.LAG_NUMBER) == step.lagNumber();
  }

  private static boolean isLagging(Row<BookSource> source) {
    return source.getLong(BookSource.LAG_NUMBER) % 2 == 1
        && source.getBoolean(BookSource.HAS_ACTIVE_WRITER);
  }

  /** Ignores a delayed step, and one of a replaced writer. */
  static void setLagNumber(ProcessorContext context, Row<BookSource> source, SourceStep step) {
    if (source.getLong(BookSource.WRITER_ID) == step.writerId()
        && step.lagNumber() > source.getLong(BookSource.LAG_NUMBER)) {
      source.setLong(BookSource.LAG_NUMBER, step.lagNumber());
      saveSources(context);
    }
  }

  /**
   * Returns {@code APPLIED} for the running statement, and {@code DUPLICATE} once it is complete.
   */
  static RiskStatus checkStatement(Row<BookSource> source, long statementId) {
    if (!source.getBoolean(BookSource.BEGUN) || source.getLong(STATEMENT_ID) != statementId) {
      return RiskStatus.STALE_STATEMENT;
    }
    return source.getBoolean(SUSPENDED) ? RiskStatus.APPLIED : RiskStatus.DUPLICATE;
  }

  /** Returns the names in ascending order. */
  static List<String> listNames(ProcessorContext context) {
    List<String> names = new ArrayList<>();
    context.forEachRow(BookSource.TABLE, source -> names.add(source.getStringKey()));
    names.removeIf(name -> name.endsWith(REMOVED_SUFFIX));
    names.sort(null);
    return names;
  }

  /** Returns the longest of {@code names} that qualifies {@code orderId}, or "". */
  static String findOwner(List<String> names, String orderId) {
    return findOwner(names::contains, orderId, 1);
  }

  /** Returns whether {@code name} qualifies {@code orderId}, and no source with a longer name. */
  static boolean isOwner(Predicate<String> isSource, String name, String orderId) {
    return hasPrefix(orderId, name) && findOwner(isSource, orderId, name.length() + 1).isEmpty();
  }

  static boolean isOwner(ProcessorContext context, String name, String orderId) {
    return isOwner(other -> context.getRow(BookSource.TABLE, other).exists(), name, orderId);
  }

  private static String findOwner(Predicate<String> isSource, String orderId, int minLength) {
    for (int length = orderId.length() - 1; length >= minLength; length--) {
      char separator = orderId.charAt(length);
      if ((separator == '/' || separator == '#') && isSource.test(orderId.substring(0, length))) {
        return orderId.substring(0, length);
      }
    }
    return "";
  }

  /** Sets a time for which 0 stands for none to {@code timeMs}, if that is earlier. */
  static void lowerTimeMs(Row<BookSource> source, LongField<BookSource> field, long timeMs) {
    if (source.getLong(field) == 0 || timeMs < source.getLong(field)) {
      source.setLong(field, timeMs);
    }
  }

  private static void discardCursor(Row<BookSource> source) {
    if (source.getLong(BookSource.CURSOR_MS) != 0) {
      source.setLong(BookSource.FORMER_CURSOR_MS, source.getLong(BookSource.CURSOR_MS));
      source.setLong(BookSource.CURSOR_MS, 0);
    }
  }

  static boolean hasPrefix(String orderId, String name) {
    return orderId.startsWith(name)
        && (orderId.startsWith("/", name.length()) || orderId.startsWith("#", name.length()));
  }

  private static void registerSource(ProcessorContext context, String name) {
    Row<BookSource> source = context.getRow(BookSource.TABLE, name);
    if (!source.exists()) {
      source.setLong(BookSource.CREATE_TIME_MS, context.getWallTimeMs());
      source.setBoolean(BookSource.UPGRADED, BookUpgrade.isUpgraded(context));
      source.setLong(LOSS_EPOCH, context.getLossEpoch());
      markSuspended(context, source, 0);
      Row<BookSource> removed = context.getRow(BookSource.TABLE, name + REMOVED_SUFFIX);
      if (removed.exists()) {
        source.setLong(BookSource.FORMER_CURSOR_MS, removed.getLong(BookSource.FORMER_CURSOR_MS));
        // The new row does not count the trades that no statement had listed.
        source.setLong(BookSource.CUTOFF_STATEMENT_ID, source.getLong(STATEMENT_ID));
        removed.delete();
      }
    }
  }

  /** Applies a loss, an expiry and a new cutoff. Returns whether there was any. */
  private static boolean refreshSource(ProcessorContext context, Row<BookSource> source) {
    long statementId = source.getLong(STATEMENT_ID);
    if (source.getLong(LOSS_EPOCH) != context.getLossEpoch()) {
      source.setLong(LOSS_EPOCH, context.getLossEpoch());
      source.setBoolean(BookSource.FOLLOWS_LOSS, true);
      markSuspended(context, source, context.getWallTimeMs());
    }
    long overdueMs = context.getPartitionTimeMs() - source.getLong(LEASE_EXPIRY_MS);
    if (overdueMs >= 0) {
      markSuspended(context, source, context.getWallTimeMs() - overdueMs);
    }
    long cutoffMs = ImportCutoff.getTimeMs(context);
    if (cutoffMs < source.getLong(CUTOFF_MS)) {
      // No statement may have listed the executions between the two cutoffs.
      discardCursor(source);
      markSuspended(context, source, 0);
    }
    if (cutoffMs != source.getLong(CUTOFF_MS)) {
      // The position file settles every earlier difference.
      advanceStatementId(context, source);
      source.setLong(CUTOFF_MS, cutoffMs);
      source.setLong(BookSource.CUTOFF_STATEMENT_ID, source.getLong(STATEMENT_ID));
      source.setLong(BookSource.UNLISTED_COUNT, 0);
      source.setLong(BookSource.BEGUN_STATEMENT_ID, 0);
    }
    return statementId != source.getLong(STATEMENT_ID);
  }

  private static void markSuspended(ProcessorContext context, Row<BookSource> source, long timeMs) {
    source.setBoolean(SUSPENDED, true);
    source.setBoolean(BookSource.RESUMED, source.getBoolean(BookSource.RESUMED) && timeMs == 0);
    source.setLong(LEASE_EXPIRY_MS, Long.MAX_VALUE);
    source.setLong(SUSPEND_TIME_MS, Math.max(source.getLong(SUSPEND_TIME_MS), timeMs));
    advanceStatementId(context, source);
  }

  /** Returns the partition time at which the running statement began, which its id contains. */
  static long getBeginTimeMs(Row<BookSource> source) {
    return source.getLong(STATEMENT_ID) / 1000;
  }

  /** With the time, an id is not issued again after an accepted loss or a source's removal. */
  private static void advanceStatementId(ProcessorContext context, Row<BookSource> source) {
    source.setLong(
        STATEMENT_ID,
        Math.max(source.getLong(STATEMENT_ID) + 1, context.getPartitionTimeMs() * 1000));
    source.setBoolean(BookSource.BEGUN, false);
  }

  /** Derives the {@link Lease}, the {@link BookSuspension} and their part of the limit row. */
  private static void saveSources(ProcessorContext context) {
    List<String> names = listNames(context);
    List<String> suspendedNames = new ArrayList<>();
    long expiryMs = Long.MAX_VALUE;
    long holderCount = 0;
    boolean hasLag = false;
    for (String name : names) {
      Row<BookSource> source = context.getRow(BookSource.TABLE, name);
      refreshSource(context, source);
      expiryMs = Math.min(expiryMs, source.getLong(LEASE_EXPIRY_MS));
      hasLag |= isLagging(source);
      if (source.getBoolean(SUSPENDED)) {
        suspendedNames.add(name);
      } else if (source.getLong(BookSource.MEMBER_ID) != 0) {
        Row<Lease> holder = context.getRow(Lease.TABLE, ++holderCount);
        holder.setLong(Lease.EXPIRY_MS, source.getLong(LEASE_EXPIRY_MS));
        holder.setLong(Lease.MEMBER_ID, source.getLong(BookSource.MEMBER_ID));
      }
    }
    context
        .getRow(Lease.TABLE, Lease.KEY)
        .set(
            new Lease(
                expiryMs, context.getLossEpoch(), getFirstRegistrationMs(context), holderCount, 0));
    if (hasLag != BookControls.getRow(context).getBoolean(BookControls.HAS_LAGGING_SOURCE)) {
      BookControls.getOrCreateRow(context).setBoolean(BookControls.HAS_LAGGING_SOURCE, hasLag);
    }
    Row<BookSuspension> suspension = getSuspension(context);
    int countChange = (suspendedNames.isEmpty() ? 0 : 1) - (suspension.exists() ? 1 : 0);
    if (!suspendedNames.isEmpty()) {
      suspension.set(new BookSuspension(String.join("\n", suspendedNames)));
    } else if (suspension.exists()) {
      suspension.delete();
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (limit.exists()
        && (countChange != 0 || limit.getBoolean(BookLimit.HAS_SOURCES) == names.isEmpty())) {
      limit.setBoolean(BookLimit.HAS_SOURCES, !names.isEmpty());
      BookRows.addUnreconciledCount(limit, countChange);
      BookRows.incrementSequence(context);
    }
  }

  static Row<BookSuspension> getSuspension(ProcessorContext context) {
    return context.getRow(BookSuspension.TABLE, BookSuspension.KEY);
  }
}
