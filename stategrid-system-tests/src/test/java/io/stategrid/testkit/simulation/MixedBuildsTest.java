package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three owners on an old build, and one caller whose build has appended to every declaration. */
final class MixedBuildsTest {
  enum OldSide {
    BUY,
    SELL
  }

  enum NewSide {
    BUY,
    SELL,
    SELL_SHORT
  }

  record OldOrder(String venue, long quantity, OldSide side) {}

  record NewOrder(String venue, long quantity, NewSide side, String account, boolean isHalted) {}

  private static final long KEY = 1;
  private static final Duration RETENTION = Duration.ofSeconds(2);
  private static final Table<OldOrder> OLD_ORDERS = Table.of("orders", OldOrder.class);
  private static final Table<NewOrder> NEW_ORDERS = Table.of("orders", NewOrder.class);
  private static final Table<NewOrder> IDS = Table.ofReplicasOnly("ids", NewOrder.class, RETENTION);

  /** Adds the quantity of the arguments to the row, and takes their venue. */
  private static final Processor<OldOrder, OldOrder> OLD_AMEND =
      Processor.of(
          "amend",
          1,
          OldOrder.class,
          OldOrder.class,
          (context, arguments, _) -> {
            Row<OldOrder> row = context.getRow(OLD_ORDERS, KEY);
            OldOrder change = arguments.get();
            row.set(
                new OldOrder(
                    change.venue(), row.get().quantity() + change.quantity(), row.get().side()));
          });

  private static final Processor<NewOrder, NewOrder> NEW_AMEND =
      Processor.of("amend", 1, NewOrder.class, NewOrder.class, (_, _, _) -> {});
  private static final NewOrder STORED = new NewOrder("XNAS", 10, NewSide.SELL, "desk-a", true);

  private final SimulatedCluster cluster = new SimulatedCluster(1, this::configureProcess);
  private SimulatedClient oldBuild;
  private SimulatedClient newBuild;

  @BeforeEach
  void startCluster() {
    for (int index = 0; index < 4; index++) {
      cluster.addHost(1);
    }
    cluster.startAll();
    oldBuild = cluster.getProcesses().getFirst().getClient();
    newBuild = cluster.getProcesses().getLast().getClient();
    putRow(newBuild, NEW_ORDERS, STORED);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void oldProcessorAndOldPutKeepAppendedComponents() {
    oldBuild.update(OLD_AMEND, KEY, new OldOrder("a longer venue", 5, OldSide.BUY));
    assertEquals(
        new NewOrder("a longer venue", 15, NewSide.SELL, "desk-a", true),
        readRow(newBuild, NEW_ORDERS).get());

    putRow(oldBuild, OLD_ORDERS, new OldOrder("", 7, OldSide.BUY));
    assertEquals(
        new NewOrder("", 7, NewSide.BUY, "desk-a", true), readRow(newBuild, NEW_ORDERS).get());

    oldBuild.write(KEY, OLD_ORDERS.newRow().setKey(KEY));
    putRow(oldBuild, OLD_ORDERS, new OldOrder("X", 1, OldSide.BUY));
    assertEquals(new NewOrder("X", 1, NewSide.BUY, "", false), readRow(newBuild, NEW_ORDERS).get());
  }

  @Test
  void oldPutOfReusedRowKeepsAppendedComponentsOfItsTarget() {
    Row<OldOrder> reused = readRow(oldBuild, OLD_ORDERS);
    putRow(newBuild, NEW_ORDERS, new NewOrder("XNAS", 10, NewSide.SELL, "desk-b", false));

    reused.set(new OldOrder("XLON", 7, OldSide.BUY));
    oldBuild.write(KEY, reused);
    assertEquals(
        new NewOrder("XLON", 7, NewSide.BUY, "desk-b", false), readRow(newBuild, NEW_ORDERS).get());

    oldBuild.write(KEY, OLD_ORDERS.newRow().setKey(KEY));
    oldBuild.write(KEY, reused);
    assertEquals(
        new NewOrder("XLON", 7, NewSide.BUY, "", false), readRow(newBuild, NEW_ORDERS).get());
  }

  @Test
  void newPutOfARowThatAnOldBuildWroteReplacesEveryComponent() {
    Row<OldOrder> oldRow = OLD_ORDERS.newRow().setKey(2);
    oldRow.set(new OldOrder("XLON", 3, OldSide.BUY));
    oldBuild.write(KEY, oldRow);
    cluster.runFor(Duration.ofMillis(1));
    Row<NewOrder> row = NEW_ORDERS.newRow().setKey(2);
    assertEquals(ReadStatus.PRESENT, newBuild.read(KEY, row));

    newBuild.write(KEY, row.setKey(KEY));
    assertEquals(
        new NewOrder("XLON", 3, NewSide.BUY, "", false), readRow(newBuild, NEW_ORDERS).get());
  }

  @Test
  void oldPutThatLeavesNoRoomForAppendedComponentsIsRejected() {
    String longVenue = "x".repeat(Limits.MAX_VALUE_LENGTH - 11);
    UpdateResult<Void> result =
        putRow(oldBuild, OLD_ORDERS, new OldOrder(longVenue, 1, OldSide.BUY));

    assertRejected(result, "exceeds the limit of 16384 bytes");
  }

  @Test
  void oldPrimaryRejectsAppendedArgumentUnlessItIsZero() {
    assertRejected(
        newBuild.update(NEW_AMEND, KEY, new NewOrder("XNAS", 5, NewSide.BUY, "", true)),
        "String account, boolean isHalted");
    assertRejected(
        newBuild.update(NEW_AMEND, KEY, new NewOrder("XNAS", 5, NewSide.BUY, "desk-b", false)),
        "appended component");

    NewOrder withoutNewContent = new NewOrder("XNAS", 5, NewSide.BUY, "", false);
    assertEquals(Outcome.APPLIED, newBuild.update(NEW_AMEND, KEY, withoutNewContent).outcome());
    assertEquals(15, readRow(newBuild, NEW_ORDERS).get().quantity());
  }

  @Test
  void oldBuildNeverMisreadsAnAppendedConstant() {
    assertRejected(
        newBuild.update(NEW_AMEND, KEY, new NewOrder("XNAS", 5, NewSide.SELL_SHORT, "", false)),
        "side has ordinal=2");

    NewOrder shortOrder = new NewOrder("XNAS", 10, NewSide.SELL_SHORT, "", false);
    putRow(newBuild, NEW_ORDERS, shortOrder);
    assertThrows(GridException.class, readRow(oldBuild, OLD_ORDERS)::get);
    UpdateResult<OldOrder> result =
        oldBuild.update(OLD_AMEND, KEY, new OldOrder("", 1, OldSide.BUY));
    assertEquals(Outcome.REJECTED, result.outcome());
    assertEquals(shortOrder, readRow(newBuild, NEW_ORDERS).get());
  }

  @Test
  void ownersApplyTheRetentionOfATableThatOnlyTheCallerDeclares() {
    putRow(newBuild, IDS, STORED);
    cluster.runFor(RETENTION.minusMillis(50));
    assertEquals(STORED, readRow(newBuild, IDS).get());

    cluster.runFor(RETENTION);
    assertEquals(ReadStatus.ABSENT, newBuild.read(KEY, IDS.newRow().setKey(KEY)));
  }

  private void assertRejected(UpdateResult<?> result, String expectedPart) {
    assertEquals(Outcome.REJECTED, result.outcome());
    assertTrue(result.error().contains(expectedPart), result.error());
    assertEquals(STORED, readRow(newBuild, NEW_ORDERS).get());
  }

  private static <T> UpdateResult<Void> putRow(SimulatedClient client, Table<T> table, T value) {
    Row<T> row = table.newRow().setKey(KEY);
    row.set(value);
    return client.write(KEY, row);
  }

  private <T> Row<T> readRow(SimulatedClient client, Table<T> table) {
    cluster.runFor(Duration.ofMillis(1)); // A copy may lag an acknowledgement by this much.
    Row<T> row = table.newRow().setKey(KEY);
    assertEquals(ReadStatus.PRESENT, client.read(KEY, row));
    return row;
  }

  private void configureProcess(SimulatedProcess process, GridConfig.Builder builder) {
    builder.setInitialHostCount(3);
    if (cluster.getProcesses().indexOf(process) < 3) {
      builder.addTable(OLD_ORDERS).addProcessor(OLD_AMEND);
    } else {
      builder.addTable(NEW_ORDERS).addTable(IDS).addProcessor(NEW_AMEND).setOwnPartitions(false);
    }
  }
}
