package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.Row;
import io.stategrid.risk.HierarchyRows.Entry;
import io.stategrid.risk.HierarchyRows.Head;
import io.stategrid.risk.HierarchyRows.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * One version of the hierarchy.
 *
 * @param version 0 if nothing has changed the hierarchy
 * @param parents the firm, and each desk that has a book
 * @param parentsByBook the desk, if any, and then the firm of each listed book
 * @param removedBooks those that it has listed, and no longer does
 */
record Hierarchy(
    long version,
    Map<RiskScope, Parent> parents,
    Map<Long, List<Parent>> parentsByBook,
    List<Long> removedBooks) {
  /** A desk or the firm. */
  record Parent(RiskScope scope, Limits limits, List<Long> books) {
    boolean hasLimit() {
      return !limits.equals(Limits.NONE);
    }
  }

  /** Stays within the limits of a forwarded read. */
  private static final int ROWS_PER_READ = 200;

  static Row<Head> createHeadRow() {
    return HierarchyRows.HEAD_TABLE.newRow().setKey(HierarchyRows.HEAD_KEY);
  }

  /** Reads never go backwards, so all rows between two reads of one version belong to it. */
  static Hierarchy readHierarchy(Grid grid) {
    Row<Head> head = createHeadRow();
    GridCalls.readRows(grid, RiskScope.FIRM, head);
    while (true) {
      Hierarchy hierarchy = readRows(grid, head.get());
      GridCalls.readRows(grid, RiskScope.FIRM, head);
      if (head.getLong(HierarchyRows.VERSION) == hierarchy.version) {
        return hierarchy;
      }
    }
  }

  /** Returns an empty list for a book that is not listed. */
  List<Parent> listParents(long book) {
    return parentsByBook.getOrDefault(book, List.of());
  }

  List<Parent> listLimitedParents(long book) {
    return listParents(book).stream().filter(Parent::hasLimit).toList();
  }

  /** Returns the book's desk, or else the firm. */
  RiskScope getParentScope(long book) {
    List<Parent> bookParents = listParents(book);
    return bookParents.isEmpty() ? RiskScope.FIRM : bookParents.getFirst().scope();
  }

  boolean hasLimit() {
    return parents.values().stream().anyMatch(Parent::hasLimit);
  }

  private static Parent readParent(Grid grid, RiskScope scope) {
    Row<Limits> limits = HierarchyRows.LIMIT_TABLE.newRow().setKey(scope.getRowKey());
    GridCalls.readRows(grid, scope, limits);
    return new Parent(scope, Limits.fromRow(limits), new ArrayList<>());
  }

  private static Hierarchy readRows(Grid grid, Head head) {
    Parent firm = readParent(grid, RiskScope.FIRM);
    Map<RiskScope, Parent> parents = new LinkedHashMap<>(Map.of(RiskScope.FIRM, firm));
    Map<Long, List<Parent>> parentsByBook = new HashMap<>();
    List<Long> removedBooks = new ArrayList<>();
    for (long start = 0; start < head.entryCount(); start += ROWS_PER_READ) {
      List<Row<Entry>> rows =
          LongStream.range(start, Math.min(head.entryCount(), start + ROWS_PER_READ))
              .mapToObj(index -> HierarchyRows.ENTRY_TABLE.newRow().setKey(index))
              .toList();
      GridCalls.readRows(grid, RiskScope.FIRM, rows.toArray(Row<?>[]::new));
      for (Entry entry : rows.stream().map(Row::get).toList()) {
        if (!entry.listed()) {
          removedBooks.add(entry.book());
          continue;
        }
        List<Parent> bookParents =
            entry.hasDesk()
                ? List.of(
                    parents.computeIfAbsent(
                        RiskScope.ofDesk(entry.desk()), desk -> readParent(grid, desk)),
                    firm)
                : List.of(firm);
        bookParents.forEach(parent -> parent.books().add(entry.book()));
        parentsByBook.put(entry.book(), bookParents);
      }
    }
    return new Hierarchy(head.version(), parents, parentsByBook, removedBooks);
  }
}
