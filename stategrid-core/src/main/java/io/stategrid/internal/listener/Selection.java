package io.stategrid.internal.listener;

import io.stategrid.Table;
import java.util.List;
import java.util.OptionalLong;

/** The rows of a scan or a subscription: those of some tables, under one routing key or all. */
final class Selection {
  final List<Table<?>> tables;
  final OptionalLong routingKey;
  final int[] tableIds;

  Selection(List<Table<?>> tables, OptionalLong routingKey) {
    this.tables = tables;
    this.routingKey = routingKey;
    tableIds = tables.stream().mapToInt(Table::getId).toArray();
  }

  boolean includesRow(long rowRoutingKey, int tableId) {
    if (routingKey.orElse(rowRoutingKey) != rowRoutingKey) {
      return false;
    }
    for (int id : tableIds) {
      if (id == tableId) {
        return true;
      }
    }
    return false;
  }
}
