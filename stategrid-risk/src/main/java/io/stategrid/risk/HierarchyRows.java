package io.stategrid.risk;

import static io.stategrid.risk.LimitChange.NO_LIMIT;
import static io.stategrid.risk.LimitChange.selectValue;

import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the hierarchy, under {@link Firm#KEY}, and their processor. The books have
 * consecutive row keys, so that a process can list them without copying or scanning a table.
 */
final class HierarchyRows {
  /**
   * Exists once the hierarchy has been changed.
   *
   * @param version differs after each change of an {@link Entry} or of {@link Limits}
   * @param lossEpoch the last loss for which the firm has been halted
   * @param haltVersion differs after each change of a halt of the firm or a desk
   */
  record Head(long version, long entryCount, long lossEpoch, long haltVersion) {}

  /** A book that has been listed. The row key is below {@link Head#entryCount}. */
  record Entry(long book, boolean listed, boolean hasDesk, long desk) {}

  /** The row key of a book's {@link Entry}. This row's key is the book. */
  record EntryIndex(long index) {}

  /** The limits of a desk or the firm, under its row key. A desk exists if it has this row. */
  record Limits(
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long netLimit,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long grossLimit) {
    static final Limits NONE = new Limits(NO_LIMIT, NO_LIMIT);

    static Limits fromRow(Row<Limits> row) {
      return row.exists() ? row.get() : NONE;
    }
  }

  /**
   * The components of a {@link LimitChange}.
   *
   * @param isTrial changes nothing, and returns the two following values
   * @param detachVersion with {@code lossEpoch}, shows that the added and moved books still need
   *     verification: a detachment or a loss since the trial may have undone that
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares byte[] fields of the schema.
  record Change(
      RiskScope.Kind kind,
      long id,
      long netLimit,
      long grossLimit,
      byte[] addedBooks,
      byte[] removedBooks,
      String caller,
      byte[] movedBooks,
      boolean isTrial,
      long detachVersion,
      long lossEpoch,
      boolean createsDesk) {
    Change(RiskScope scope, LimitChange change, String caller, @Nullable Result trial) {
      this(
          scope.kind(),
          scope.id(),
          change.netLimit,
          change.grossLimit,
          LongLists.encodeList(change.addedBooks),
          LongLists.encodeList(change.removedBooks),
          caller,
          LongLists.encodeList(change.movedBooks),
          trial == null,
          trial == null ? 0 : trial.detachVersion(),
          trial == null ? 0 : trial.lossEpoch(),
          change.createsDesk);
    }

    boolean listsBooks() {
      return addedBooks.length + movedBooks.length > 0;
    }
  }

  /**
   * The outcome of a {@link Change}.
   *
   * @param status {@code DUPLICATE} if another desk has an added book, {@code UNLISTED_BOOK} if the
   *     scope lacks a removed one, and {@code OUT_OF_ORDER} if the trial is outdated
   * @param book the refused book
   * @param desk the desk that has an added book
   */
  record Result(RiskStatus status, long book, long desk, long detachVersion, long lossEpoch) {
    static final Result NO_TRIAL = new Result(RiskStatus.APPLIED);

    Result(RiskStatus status) {
      this(status, 0, 0, 0, 0);
    }
  }

  /** The added and removed books that fit one update. */
  static final int MAX_CHANGED_BOOK_COUNT = 500;

  static final long HEAD_KEY = 0;
  static final Table<Head> HEAD_TABLE = Table.of("risk.hierarchy", Head.class);
  static final Table<Entry> ENTRY_TABLE = Table.of("risk.hierarchy_books", Entry.class);
  static final Table<Limits> LIMIT_TABLE = Table.of("risk.hierarchy_limits", Limits.class);
  static final Table<EntryIndex> INDEX_TABLE =
      Table.ofReplicasOnly("risk.hierarchy_indexes", EntryIndex.class);
  static final LongField<Head> VERSION = HEAD_TABLE.getSchema().getLongField("version");
  static final LongField<Head> HALT_VERSION = HEAD_TABLE.getSchema().getLongField("haltVersion");
  static final LongField<Head> LOSS_EPOCH = HEAD_TABLE.getSchema().getLongField("lossEpoch");

  static final Processor<Change, Result> CHANGE_HIERARCHY =
      Processor.of(
              "risk.change_hierarchy", 1, Change.class, Result.class, HierarchyRows::applyChange)
          .withoutMemoryLimit();

  private HierarchyRows() {}

  /** With the time, a version is not issued again after an accepted loss. */
  static void advanceVersion(ProcessorContext context, Row<Head> head, LongField<Head> field) {
    head.setLong(field, Math.max(head.getLong(field) + 1, context.getPartitionTimeMs() * 1000));
  }

  /** Returns null unless the book is listed. */
  static @Nullable Entry findEntry(ProcessorContext context, long book) {
    Row<EntryIndex> index = context.getRow(INDEX_TABLE, book);
    Entry entry = index.exists() ? context.getRow(ENTRY_TABLE, index.get().index()).get() : null;
    return entry != null && entry.listed() ? entry : null;
  }

  private static void applyChange(
      ProcessorContext context, Value<Change> arguments, Value<Result> result) {
    Change change = arguments.get();
    Result check = checkChange(context, change);
    if (check.status() == RiskStatus.APPLIED && !change.isTrial()) {
      changeRows(context, change);
    } else {
      context.reject();
    }
    result.set(check);
  }

  private static Result checkChange(ProcessorContext context, Change change) {
    boolean isDesk = change.kind() == RiskScope.Kind.DESK;
    if (isDesk
        && !getLimitRow(context, change).exists()
        && !change.listsBooks()
        && !change.createsDesk()) {
      return new Result(RiskStatus.UNKNOWN_DESK);
    }
    for (long book : LongLists.decodeList(change.removedBooks())) {
      Entry entry = findEntry(context, book);
      if (!context.getRow(INDEX_TABLE, book).exists()
          || (isDesk && entry != null && !(entry.hasDesk() && entry.desk() == change.id()))) {
        return new Result(RiskStatus.UNLISTED_BOOK, book, 0, 0, 0);
      }
    }
    for (long book : LongLists.decodeList(change.addedBooks())) {
      Entry entry = findEntry(context, book);
      if (isDesk && entry != null && entry.hasDesk() && entry.desk() != change.id()) {
        return new Result(RiskStatus.DUPLICATE, book, entry.desk(), 0, 0);
      }
    }
    long detachVersion = FirmGuard.getDetachVersion(context);
    boolean isOutdated =
        change.listsBooks()
            && !change.isTrial()
            && (change.detachVersion() != detachVersion
                || change.lossEpoch() != context.getLossEpoch());
    return new Result(
        isOutdated ? RiskStatus.OUT_OF_ORDER : RiskStatus.APPLIED,
        0,
        0,
        detachVersion,
        context.getLossEpoch());
  }

  private static void changeRows(ProcessorContext context, Change change) {
    HaltProcessor.haltFirmAfterLoss(context);
    boolean isDesk = change.kind() == RiskScope.Kind.DESK;
    Row<Limits> limits = getLimitRow(context, change);
    Limits stored = Limits.fromRow(limits);
    limits.set(
        new Limits(
            selectValue(change.netLimit(), stored.netLimit()),
            selectValue(change.grossLimit(), stored.grossLimit())));
    for (long book : LongLists.decodeList(change.removedBooks())) {
      context
          .getRow(ENTRY_TABLE, context.getRow(INDEX_TABLE, book).get().index())
          .set(new Entry(book, false, false, 0));
    }
    List<Long> newBooks = new ArrayList<>();
    for (long book : LongLists.decodeList(change.addedBooks())) {
      if (isDesk || findEntry(context, book) == null) {
        newBooks.add(book);
      }
    }
    for (long book : LongLists.decodeList(change.movedBooks())) {
      newBooks.add(book);
    }
    Row<Head> head = context.getRow(HEAD_TABLE, HEAD_KEY);
    long entryCount = head.get().entryCount();
    for (long book : newBooks) {
      Row<EntryIndex> index = context.getRow(INDEX_TABLE, book);
      if (!index.exists()) {
        index.set(new EntryIndex(entryCount++));
      }
      context
          .getRow(ENTRY_TABLE, index.get().index())
          .set(new Entry(book, true, isDesk, change.id()));
    }
    head.set(
        new Head(
            head.getLong(VERSION), entryCount, context.getLossEpoch(), head.getLong(HALT_VERSION)));
    advanceVersion(context, head, VERSION);
    recordChange(context, change, LongLists.encodeList(newBooks));
  }

  private static Row<Limits> getLimitRow(ProcessorContext context, Change change) {
    return context.getRow(LIMIT_TABLE, new RiskScope(change.kind(), change.id()).getRowKey());
  }

  private static void recordChange(ProcessorContext context, Change change, byte[] newBooks) {
    RiskScope scope = new RiskScope(change.kind(), change.id());
    String limits = DecisionRows.formatLimits(change.netLimit(), change.grossLimit());
    if (!limits.isEmpty()) {
      DecisionRows.addChange(
          context, Decision.Kind.LIMIT_CHANGE, scope, change.caller(), "", limits, new byte[0]);
    }
    if (newBooks.length > 0) {
      DecisionRows.addChange(
          context, Decision.Kind.BOOKS_ADDED, scope, change.caller(), "", "", newBooks);
    }
    if (change.removedBooks().length > 0) {
      DecisionRows.addChange(
          context,
          Decision.Kind.BOOKS_REMOVED,
          scope,
          change.caller(),
          "",
          "",
          change.removedBooks());
    }
  }
}
