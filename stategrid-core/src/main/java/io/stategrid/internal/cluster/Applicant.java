package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.JoinRequest;
import java.util.List;

/** A process that asks for admission, and what it declares. */
record Applicant(Member member, JoinRequest request) {
  String formatName() {
    return member.formatName();
  }

  /** Returns the stored tables that {@code declarations} lacks and no operator has exempted. */
  List<Integer> findUndeclaredTableIds(Catalog declarations, Catalog catalog) {
    return request.storedTableIds().stream()
        .filter(id -> !declarations.hasTable(id) && !catalog.getIgnoredTableIds().contains(id))
        .toList();
  }

  String describeUndeclaredTables(List<Integer> tableIds, String declarer) {
    return "%s stores rows of the tables with the ids %s (see Table.getId), which %s does not declare. Pass them to GridConfig.Builder.addTable, or run 'stategrid catalog ignore-table ID'"
        .formatted(formatName(), tableIds, declarer);
  }
}
