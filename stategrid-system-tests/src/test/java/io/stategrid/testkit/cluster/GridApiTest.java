package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.EntryProcessor;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.LongField;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The public API on a running cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GridApiTest {
  record Account(long balance, String owner) {}

  record Transfer(long from, long to, long amount) {}

  @SuppressWarnings("ArrayRecordComponent") // The schema's type for bytes.
  record Blob(byte[] bytes) {}

  private static final Table<Account> ACCOUNTS = Table.of("accounts", Account.class);
  private static final Table<Account> PRIVATE_ACCOUNTS =
      Table.ofReplicasOnly("private", Account.class);
  private static final Table<Blob> BLOBS = Table.of("blobs", Blob.class);
  private static final Table<Blob> PRIVATE_BLOBS = Table.ofReplicasOnly("archive", Blob.class);
  private static final LongField<Account> BALANCE = ACCOUNTS.getSchema().getLongField("balance");

  private static final Processor<Transfer, Account> TRANSFER =
      createProcessor(
          "transfer",
          (context, arguments, result) -> {
            Transfer transfer = arguments.get();
            Row<Account> from = context.getRow(ACCOUNTS, transfer.from());
            Row<Account> to = context.getRow(ACCOUNTS, transfer.to());
            from.setLong(BALANCE, from.getLong(BALANCE) - transfer.amount());
            to.setLong(BALANCE, Math.addExact(to.getLong(BALANCE), transfer.amount()));
            result.set(from.get());
            if (from.getLong(BALANCE) < 0) {
              context.reject();
            }
          });

  private final Processor<Transfer, Account> reentrant =
      createProcessor("reentrant", (_, _, _) -> getMember(0).get(ACCOUNTS, 1, 1));

  private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            3,
            b ->
                b.addTable(ACCOUNTS)
                    .addTable(PRIVATE_ACCOUNTS)
                    .addTable(BLOBS)
                    .addTable(PRIVATE_BLOBS)
                    .addProcessor(TRANSFER)
                    .addProcessor(reentrant));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void putAndDeleteAreVisibleToTheWriterAtOnce() {
    Grid grid = getMember(1);
    assertEquals(ReadStatus.ABSENT, grid.get(ACCOUNTS, 1, "alpha").status());
    UpdateResult<Void> put = grid.put(ACCOUNTS, 1, "alpha", new Account(5, "desk"));
    assertEquals(Outcome.APPLIED, put.outcome());
    assertNull(put.getValueOrThrow());
    assertEquals(
        new ReadResult<>(ReadStatus.PRESENT, new Account(5, "desk"), put.version()),
        grid.get(ACCOUNTS, 1, "alpha"));
    assertEquals(Outcome.APPLIED, grid.delete(ACCOUNTS, 1, "alpha").outcome());
    assertEquals(ReadStatus.ABSENT, grid.get(ACCOUNTS, 1, "alpha").status());
  }

  @Test
  void replicasOnlyTableIsForwardedAndNeverReadsAsAbsentLocally() {
    getMember(0).put(PRIVATE_ACCOUNTS, 2, 1, new Account(9, ""));
    assertEquals(ReadStatus.STALE, getMember(2).tryRead(2, PRIVATE_ACCOUNTS.newRow().setKey(1)));
    assertEquals(9, getMember(2).get(PRIVATE_ACCOUNTS, 2, 1).getValueOrThrow().balance());
    assertEquals(ReadStatus.ABSENT, getMember(2).get(PRIVATE_ACCOUNTS, 2, 2).status());
  }

  @Test
  void rejectionAndExceptionChangeNoRow() {
    Grid grid = getMember(0);
    grid.put(ACCOUNTS, 3, 1, new Account(10, "a"));
    grid.put(ACCOUNTS, 3, 2, new Account(Long.MAX_VALUE, "b"));
    UpdateResult<Account> rejected = grid.update(TRANSFER, 3, new Transfer(1, 7, 11));
    assertEquals(Outcome.REJECTED, rejected.outcome());
    assertEquals(-1, rejected.value().balance());
    assertThrows(GridException.class, rejected::getValueOrThrow);
    UpdateResult<Account> failed = grid.update(TRANSFER, 3, new Transfer(1, 2, 1));
    assertEquals(Outcome.REJECTED, failed.outcome());
    assertTrue(
        failed.error().contains("transfer version 1 failed: java.lang.Arithmetic"), failed.error());
    assertEquals(10, grid.get(ACCOUNTS, 3, 1).getValueOrThrow().balance());
    assertEquals(ReadStatus.ABSENT, grid.get(ACCOUNTS, 3, 7).status());
  }

  @Test
  void unknownProcessorIsNamed() {
    UpdateResult<Account> result =
        getMember(0).update(createProcessor("missing", (_, _, _) -> {}), 4, new Transfer(0, 0, 0));
    assertEquals(Outcome.NOT_APPLIED, result.outcome());
    assertTrue(result.error().contains("missing version 1 is not registered"), result.error());
  }

  @Test
  void processorThatCallsTheGridFails() {
    UpdateResult<Account> result = getMember(0).update(reentrant, 5, new Transfer(0, 0, 0));
    assertEquals(Outcome.REJECTED, result.outcome());
    assertTrue(result.error().contains("must not call the grid"), result.error());
  }

  @Test
  void oversizedKeyAndValueAreRefusedWithTheirLength() {
    Grid grid = getMember(0);
    Blob largest = new Blob(new byte[Limits.MAX_VALUE_LENGTH - 2]);
    assertEquals(Outcome.APPLIED, grid.put(BLOBS, 6, "k".repeat(255), largest).outcome());
    assertArrayEquals(
        largest.bytes(), grid.get(BLOBS, 6, "k".repeat(255)).getValueOrThrow().bytes());
    assertTrue(
        assertThrows(
                IllegalArgumentException.class, () -> grid.put(BLOBS, 6, "k".repeat(256), largest))
            .getMessage()
            .contains("255"));
    assertTrue(
        assertThrows(
                IllegalArgumentException.class,
                () -> grid.put(BLOBS, 6, 1, new Blob(new byte[20_000])))
            .getMessage()
            .contains("length=20002"));
  }

  @Test
  void oversizedForwardedReadThrowsGridExceptionAndInvalidatesRows() {
    Grid grid = getMember(0);
    Row<?>[] rows = new Row<?>[8];
    for (int key = 0; key < rows.length; key++) {
      grid.put(PRIVATE_BLOBS, 9, key, new Blob(new byte[16_000]));
      rows[key] = PRIVATE_BLOBS.newRow().setKey(key);
    }
    assertEquals(ReadStatus.PRESENT, grid.read(9, rows[0]));
    GridException error = assertThrows(GridException.class, () -> grid.read(9, rows));
    assertTrue(error.getMessage().contains("one forwarded read exceed"), error::toString);
    assertThrows(IllegalStateException.class, rows[0]::get);
  }

  @Test
  void rowsOfOneRoutingKeyAreReadAtOneVersion() {
    getMember(1).put(ACCOUNTS, 7, 1, new Account(5000, ""));
    CompletableFuture<?> transfers =
        CompletableFuture.runAsync(() -> {
          CompletableFuture<?> last = null;
          for (int i = 0; i < 5000; i++) {
            last = getMember(0).updateAsync(TRANSFER, 7, new Transfer(1, 2, 1));
          }
          last.join();
        });
    Row<Account> from = ACCOUNTS.newRow().setKey(1);
    Row<Account> to = ACCOUNTS.newRow().setKey(2);
    while (!transfers.isDone() || to.getLong(BALANCE) < 5000) {
      assertEquals(ReadStatus.PRESENT, getMember(1).read(7, from, to));
      assertEquals(5000, from.getLong(BALANCE) + to.getLong(BALANCE));
    }
  }

  @Test
  void sessionAppliesBackPressureAndKeepsOrder() {
    List<Long> completedIds = new ArrayList<>();
    Row<Account> row = ACCOUNTS.newRow().setKey(1);
    try (UpdateSession session = getMember(2).openSession(3)) {
      for (long id = 0; id < 4; id++) {
        row.setLong(BALANCE, id);
        assertEquals(id < 3, session.tryPut(8, row, id));
      }
      while (session.getInFlightCount() > 0) {
        session.poll(completion -> completedIds.add(completion.getCorrelationId()));
      }
    }
    assertEquals(List.of(0L, 1L, 2L), completedIds);
    assertEquals(2, getMember(2).get(ACCOUNTS, 8, 1).getValueOrThrow().balance());
  }

  private Grid getMember(int index) {
    return cluster.getMember(index);
  }

  private static Processor<Transfer, Account> createProcessor(
      String name, EntryProcessor<Transfer, Account> function) {
    return Processor.of(name, 1, Transfer.class, Account.class, function);
  }
}
