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

  @SuppressWarnings("ArrayRecordComponent") // Declares byte[] fields of the schema.
  record Change(
      RiskScope.Kind kind,
      long id,
      long netLimit,
      long grossLimit,
      byte[] addedBooks,
      byte[] removedBooks,
      String caller) {}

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

  static final Processor<Change, ChangeResult> CHANGE_HIERARCHY =
      Processor.of(
              "risk.change_hierarchy",
              1,
              Change.class,
              ChangeResult.class,
              HierarchyRows::applyChange)
          .withoutMemoryLimit();

  private HierarchyRows() {}

  /** With the time, a version is not issued again after an accepted loss. */
  static void advanceVersion(ProcessorContext context, Row<Head> head, LongField<Head> field) {
    head.setLong(field, Math.max(head.getLong(field) + 1, context.getPartitionTimeMs() * 1000));
  }

  private static void applyChange(
      ProcessorContext context, Value<Change> arguments, Value<ChangeResult> result) {
    RiskStatus status = changeRows(context, arguments.get());
    if (status != RiskStatus.APPLIED) {
      context.reject();
    }
    result.set(new ChangeResult(status));
  }

  private static RiskStatus changeRows(ProcessorContext context, Change change) {
    HaltProcessor.haltFirmAfterLoss(context);
    boolean isDesk = change.kind() == RiskScope.Kind.DESK;
    Row<Limits> limits =
        context.getRow(LIMIT_TABLE, new RiskScope(change.kind(), change.id()).getRowKey());
    if (isDesk && !limits.exists() && change.addedBooks().length == 0) {
      return RiskStatus.UNKNOWN_DESK;
    }
    Limits stored = Limits.fromRow(limits);
    limits.set(
        new Limits(
            selectValue(change.netLimit(), stored.netLimit()),
            selectValue(change.grossLimit(), stored.grossLimit())));
    for (long book : LongLists.decodeList(change.removedBooks())) {
      Row<EntryIndex> index = context.getRow(INDEX_TABLE, book);
      Row<Entry> row = context.getRow(ENTRY_TABLE, index.get().index());
      Entry entry = row.get();
      if (!index.exists()
          || (isDesk && entry.listed() && !(entry.hasDesk() && entry.desk() == change.id()))) {
        return RiskStatus.UNLISTED_BOOK;
      }
      row.set(new Entry(book, false, false, 0));
    }
    Row<Head> head = context.getRow(HEAD_TABLE, HEAD_KEY);
    long entryCount = head.get().entryCount();
    for (long book : LongLists.decodeList(change.addedBooks())) {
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
    recordChange(context, change);
    return RiskStatus.APPLIED;
  }

  private static void recordChange(ProcessorContext context, Change change) {
    RiskScope scope = new RiskScope(change.kind(), change.id());
    String limits = DecisionRows.formatLimits(change.netLimit(), change.grossLimit());
    if (!limits.isEmpty()) {
      DecisionRows.addChange(
          context, Decision.Kind.LIMIT_CHANGE, scope, change.caller(), "", limits, new byte[0]);
    }
    if (change.addedBooks().length > 0) {
      DecisionRows.addChange(
          context, Decision.Kind.BOOKS_ADDED, scope, change.caller(), "", "", change.addedBooks());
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
