package io.stategrid.testkit.simulation.oracle;

import io.stategrid.GridConfig;
import io.stategrid.Table;
import java.time.Duration;

/** The tables of the model. */
final class Tables {
  static final Duration RETENTION = Duration.ofMillis(200);

  static final Table<Cell> HEADS = Table.of("heads", Cell.class);
  static final Table<Cell> ITEMS = Table.of("items", Cell.class);
  static final Table<Cell> LEDGER = Table.ofReplicasOnly("ledger", Cell.class);
  static final Table<Cell> RECEIPTS = Table.ofReplicasOnly("receipts", Cell.class, RETENTION);

  private Tables() {}

  static void addTo(GridConfig.Builder builder) {
    builder.addTable(HEADS).addTable(ITEMS).addTable(LEDGER).addTable(RECEIPTS);
  }
}
