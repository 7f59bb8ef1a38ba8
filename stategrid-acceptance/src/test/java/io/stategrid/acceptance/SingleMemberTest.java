package io.stategrid.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documented limits and refusals that need no fault. */
class SingleMemberTest {
  record Text(String value) {}

  record Writes(int rowCount, int textLength) {}

  private static final Table<Text> TEXTS = Table.of("texts", Text.class);
  private static final Processor<Writes, Writes> WRITE =
      Processor.of(
          "write",
          1,
          Writes.class,
          Writes.class,
          (context, arguments, _) -> {
            Writes writes = arguments.get();
            for (int key = 0; key < writes.rowCount(); key++) {
              Row<Text> row = context.getRow(TEXTS, key);
              if (writes.textLength() > 0) {
                row.set(new Text("x".repeat(writes.textLength())));
              }
            }
          });

  private GridConfig.Builder builder;

  @BeforeEach
  void createBuilder(@TempDir Path directory) throws IOException {
    try (DatagramSocket socket = openSocket()) {
      builder =
          GridConfig.builder()
              .setBindAddress("127.0.0.1:" + socket.getLocalPort())
              .setDataDirectory(directory.resolve("data"))
              .setSharedMemoryDirectory(directory)
              .setRequiredBackups(0)
              .setPartitionCount(1)
              .set("read_timeout", "30s")
              .addTable(TEXTS)
              .addProcessor(WRITE);
    }
  }

  @Test
  void joinFailsAtItsTimeoutIfNoSeedAnswers() throws IOException {
    try (DatagramSocket seed = openSocket()) {
      builder.addSeed("127.0.0.1:" + seed.getLocalPort());
      GridConfig config = builder.set("join_timeout", "200ms").build();
      assertThrowsWithMessage(GridException.class, "join_timeout", () -> Grid.join(config).close());
    }
  }

  @Test
  void closedMemberAnswersNoReadAndAppliesNoUpdate() {
    Grid grid = createAndJoin(builder.build());
    try (grid) {
      assertEquals(Outcome.APPLIED, grid.put(TEXTS, 0, 0, new Text("a")).outcome());
    }
    assertEquals(TerminationCause.CLUSTER_STOPPED, grid.getTermination().join());
    assertEquals(ReadStatus.STALE, grid.tryRead(0, TEXTS.newRow()));
    assertEquals(ReadStatus.UNAVAILABLE, grid.get(TEXTS, 0, 0).status());
    assertEquals(Outcome.NOT_APPLIED, grid.put(TEXTS, 0, 0, new Text("b")).outcome());
  }

  @Test
  void readBeyondMaxForwardedReadsIsUnavailableAndCounted() {
    try (Grid grid =
        createAndJoin(builder.set("copied_tables", "").setMaxForwardedReads(0).build())) {
      Row<Text> row = TEXTS.newRow();
      assertEquals(ReadStatus.UNAVAILABLE, grid.read(0, row));
      assertThrows(IllegalStateException.class, row::exists);
      assertEquals(1, grid.getStatistics().getRefusedReadCount());
    }
  }

  @Test
  void updateIsRejectedOnlyBeyondItsLimits() {
    try (Grid grid = createAndJoin(builder.build())) {
      // A row counts with 7 bytes, its key, and 2 bytes for the length of the string.
      int textLength = Limits.MAX_UPDATE_LENGTH / 4 - 7 - Long.BYTES - 2;
      assertEquals(Outcome.APPLIED, writeRows(grid, 4, textLength));
      assertEquals(Outcome.REJECTED, writeRows(grid, 4, textLength + 1));
      assertEquals(Outcome.APPLIED, writeRows(grid, 4096, 0));
      assertEquals(Outcome.REJECTED, writeRows(grid, 4097, 0));
    }
  }

  @Test
  void readOfUncopiedTableThrowsOnlyBeyondItsLimits() {
    try (Grid grid = createAndJoin(builder.set("copied_tables", "").build())) {
      for (int key = 0; key < 4; key++) {
        assertEquals(
            Outcome.APPLIED, grid.put(TEXTS, 0, key, new Text("x".repeat(16_000))).outcome());
      }
      assertEquals(ReadStatus.PRESENT, grid.read(0, createRows(3)));
      assertThrowsWithMessage(GridException.class, "60000", () -> grid.read(0, createRows(4)));
      assertEquals(ReadStatus.ABSENT, grid.read(1, createRows(200)));
      assertThrowsWithMessage(
          IllegalArgumentException.class, "201", () -> grid.read(1, createRows(201)));
    }
  }

  @Test
  void tryReadAndSessionAllocateNothingPerCall() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int callCount = 20_000;
    try (Grid grid = createAndJoin(builder.build());
        UpdateSession session = grid.openSession(256)) {
      Row<Text> row = TEXTS.newRow();
      Value<Writes> arguments = WRITE.getArgumentSchema().newValue();
      arguments.set(new Writes(1, 10));
      Value<Writes> result = WRITE.getResultSchema().newValue();
      Completion completion = session.newCompletion();
      long allocatedBytes = 0;
      for (int round = 0; round < 2; round++) { // The first round loads classes and fills pools.
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int count = 0; count < callCount; ) {
          for (; session.poll(completion); count++) {
            completion.copyResultTo(result);
          }
          grid.tryRead(0, row);
          if (!session.trySubmit(WRITE, 0, arguments, 0)) {
            LockSupport.parkNanos(100_000);
          }
        }
        allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
      }
      assertTrue(allocatedBytes < callCount, "allocatedBytes=" + allocatedBytes);
    }
  }

  private static Outcome writeRows(Grid grid, int rowCount, int textLength) {
    return grid.update(WRITE, 0, new Writes(rowCount, textLength)).outcome();
  }

  private static Row<?>[] createRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(key -> TEXTS.newRow().setKey(key))
        .toArray(Row<?>[]::new);
  }

  private static void assertThrowsWithMessage(
      Class<? extends Exception> type, String expected, Runnable call) {
    String message = String.valueOf(assertThrows(type, call::run).getMessage());
    assertTrue(message.contains(expected), message);
  }

  private static Grid createAndJoin(GridConfig config) {
    CompletableFuture<Grid> member = CompletableFuture.supplyAsync(() -> Grid.join(config));
    GridAdmin.createCluster(config);
    return member.join();
  }

  private static DatagramSocket openSocket() throws IOException {
    return new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
  }
}
