package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.LocalCopy;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted failures around local copies that are known to break other data grids. */
class ReadCasesTest {
  private static final long LATE_DELAY_NS = 150_000_000;

  @Test
  void copyThatMissesLastChangeRefusesWithinOneMillisecondAndRepairsItself() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      grid.assertIncrementReturns(reader, 1);
      var loss = grid.cluster.getNetwork().dropPackets(packet -> packet.target().equals(reader));
      grid.assertIncrementReturns(grid.getPrimary(), 2);
      grid.cluster.runFor(Duration.ofMillis(1));

      assertEquals(ReadStatus.STALE, reader.getClient().tryRead(KEY, newRow()));
      loss.remove();
      grid.assertEveryCopyHolds(2);
    }
  }

  @Test
  void readerRefusesWhileOnlyItsAgentThreadIsPaused() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      SimulatedProcess primary = grid.getPrimary();
      grid.assertIncrementReturns(reader, 1);
      grid.assertEveryCopyHolds(1);
      reader.getThreads().getFirst().pause(50_000_000);
      grid.assertIncrementReturns(primary, 2);
      grid.cluster.runFor(Duration.ofMillis(1));

      assertEquals(ReadStatus.STALE, reader.getClient().tryRead(KEY, newRow()));
    }
  }

  @Test
  void forwardedValueThatArrivesAfterDeleteDoesNotRestoreRow() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      SimulatedProcess primary = grid.getPrimary();
      grid.assertIncrementReturns(reader, 1);
      var delay =
          grid.cluster.getNetwork().delayPackets(p -> p.target().equals(reader), LATE_DELAY_NS);
      grid.cluster.runFor(Duration.ofMillis(10));
      var read = reader.getClient().readAsync(KEY, newRow());
      grid.cluster.runUntil(() -> getStatistic(primary, "reads_answered_for_others") > 0, TIMEOUT);
      grid.cluster.runFor(Duration.ofMillis(2));
      assertEquals(Outcome.APPLIED, primary.getClient().write(KEY, newRow()).outcome());
      delay.remove();

      assertEquals(ReadStatus.ABSENT, grid.cluster.awaitResult(read));
      assertRowStaysAbsent(grid, reader);
    }
  }

  @Test
  void snapshotThatArrivesAfterDeleteDoesNotRestoreRow() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess primary = grid.getPrimary();
      Row<Counter> largeRow = newRow();
      largeRow.set(new Counter(1, "x".repeat(10_000)));
      for (int i = 0; i < 100; i++) {
        primary.getClient().write(KEY, largeRow);
      }
      SimulatedProcess reader = grid.cluster.addHost(1).getProcesses().getFirst();
      List<Packet> latePackets = new ArrayList<>();
      grid.cluster
          .getNetwork()
          .delayPackets(
              packet ->
                  packet.target().equals(reader)
                      && packet.length() > 10_000
                      && latePackets.isEmpty()
                      && latePackets.add(packet),
              LATE_DELAY_NS);
      reader.start();
      grid.cluster.runUntil(() -> !latePackets.isEmpty(), TIMEOUT);
      assertEquals(Outcome.APPLIED, primary.getClient().write(KEY, newRow()).outcome());

      assertRowStaysAbsent(grid, reader);
      assertTrue(getStatistic(reader, "copy_snapshots") > 0);
    }
  }

  @Test
  void pausedSubscriberDelaysNoWriterAndIsNotBufferedFor() {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setLocalCopy(LocalCopy.PRIVATE))) {
      SimulatedProcess subscriber = grid.cluster.getHosts().getFirst().addProcess();
      grid.cluster.startAll();
      SimulatedProcess writer = grid.getPrimary();
      long normalDurationNs = measureIncrementsNs(grid, writer, 1);
      long normalWriteDurationNs = measureLargeWritesNs(grid, writer);
      long snapshotCount = getStatistic(subscriber, "copy_snapshots");
      subscriber.pause(TIMEOUT.toNanos());

      assertTrue(measureIncrementsNs(grid, writer, 10_001) <= normalDurationNs * 11 / 10);
      // Conflated increments may fit the host's ring of 256 KiB. These 300 KB do not.
      assertTrue(measureLargeWritesNs(grid, writer) <= normalWriteDurationNs * 11 / 10);
      subscriber.resume();
      grid.assertEveryCopyHolds(20_000);
      assertTrue(
          getStatistic(subscriber, "copy_snapshots") > snapshotCount,
          "the missed entries were dropped, so the copy needed a snapshot");
    }
  }

  @Test
  void copyThatLacksOwnUpdateRefusesAlthoughItIsWithinMaxStaleness() {
    try (CounterCluster grid =
        new CounterCluster(1, 4, config -> config.setMaxStaleness(Duration.ofMillis(500)))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      grid.assertIncrementReturns(caller, 1);
      CounterCluster.dropFrames(caller);
      grid.cluster.runFor(Duration.ofMillis(10));
      assertEquals(ReadStatus.PRESENT, caller.getClient().tryRead(KEY, newRow()));

      grid.assertIncrementReturns(caller, 2);

      assertEquals(ReadStatus.STALE, caller.getClient().tryRead(KEY, newRow()));
    }
  }

  @Test
  void copyThatLacksForwardedValueRefusesAlthoughItIsWithinMaxStaleness() {
    Table<?> uncopied = Table.ofReplicasOnly("uncopied", CounterCluster.Counter.class);
    try (CounterCluster grid =
        new CounterCluster(
            1, 4, config -> config.addTable(uncopied).setMaxStaleness(Duration.ofMillis(500)))) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      grid.assertIncrementReturns(reader, 1);
      CounterCluster.dropFrames(reader);
      grid.cluster.runFor(Duration.ofMillis(10));
      grid.assertIncrementReturns(grid.getPrimary(), 2);
      assertEquals(ReadStatus.PRESENT, reader.getClient().tryRead(KEY, newRow()));

      Row<CounterCluster.Counter> row = newRow();
      Row<?> uncopiedRow = uncopied.newRow();
      assertEquals(ReadStatus.PRESENT, reader.getClient().read(KEY, row, uncopiedRow));
      assertEquals(2, row.get().value());

      assertEquals(ReadStatus.STALE, reader.getClient().tryRead(KEY, newRow()));
    }
  }

  @Test
  void primaryClosesNoTimestampBeyondItsLease() {
    try (CounterCluster grid =
        new CounterCluster(
            1, 3, config -> config.setPartitionCount(1).setReleaseDelay(Duration.ofMillis(10)))) {
      SimulatedProcess primary = grid.getPrimary();
      grid.assertIncrementReturns(primary, 1);
      long expiredCount = getStatistic(primary, "leases_expired");
      grid.getReplicas().stream().skip(1).forEach(SimulatedProcess::kill);
      grid.cluster.runUntil(() -> getStatistic(primary, "leases_expired") > expiredCount, TIMEOUT);
      grid.cluster.runFor(Duration.ofMillis(1));

      assertEquals(ReadStatus.STALE, primary.getClient().tryRead(KEY, newRow()));
    }
  }

  @Test
  void updateIsReleasedAfterTheClosedTimestampWhenTheReleaseDelayFalls() {
    try (CounterCluster grid =
        new CounterCluster(
            1, 4, config -> config.setReleaseDelay(null).setMaxStaleness(Duration.ofMillis(500)))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      grid.assertIncrementReturns(caller, 1);
      adaptReleaseDelay(grid, 25_000_000);
      grid.cluster.runFor(Duration.ofMillis(10));
      adaptReleaseDelay(grid, 0);
      grid.cluster.runFor(Duration.ofMillis(5));
      CounterCluster.dropFrames(caller);

      grid.assertIncrementReturns(caller, 2);

      assertEquals(ReadStatus.STALE, caller.getClient().tryRead(KEY, newRow()));
    }
  }

  /** The first platform calls of a duty cycle surround its first clock read. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void primaryThatIsReplacedWithinItsDutyCycleAnswersNoForwardedRead(int platformCallCount) {
    try (CounterCluster grid = new CounterCluster(5)) {
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess backup = grid.getReplicas().getLast();
      // From another host, the read would be routed around the silent primary.
      SimulatedProcess reader = primary.getHost().addProcess();
      grid.cluster.startAll();
      grid.cluster.runFor(Duration.ofSeconds(1));
      grid.assertIncrementReturns(reader, 1);
      assertEquals(primary, grid.getPrimary());

      List<CompletableFuture<ReadStatus>> reads = new ArrayList<>();

      primary
          .getThreads()
          .getFirst()
          .interruptAfter(
              platformCallCount,
              () -> {
                grid.cluster.getNetwork().dropPackets(p -> p.crossesBoundaryOf(primary.getHost()));
                reader.pause(TIMEOUT.toNanos());
                grid.assertIncrementReturns(backup, 2);
                reader.resume();
                grid.cluster.runFor(Duration.ofMillis(2));
                reads.add(reader.getClient().readAsync(KEY, newRow()));
                grid.cluster.runUntil(() -> getStatistic(reader, "reads_forwarded") > 0, TIMEOUT);
                grid.cluster.runFor(Duration.ofMillis(5));
              });
      grid.cluster.runUntil(() -> !reads.isEmpty(), TIMEOUT);

      assertEquals(ReadStatus.UNAVAILABLE, grid.cluster.awaitResult(reads.getFirst()));
    }
  }

  @Test
  void rowOfRefusedReadHasNoContentToReadOrPut() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      SimulatedClient client = reader.getClient();
      grid.assertIncrementReturns(reader, 1);
      Row<Counter> row = newRow();
      assertEquals(ReadStatus.PRESENT, client.read(KEY, row));
      var loss = grid.cluster.getNetwork().dropPackets(packet -> packet.target().equals(reader));
      grid.cluster.runFor(Duration.ofMillis(10));

      assertEquals(ReadStatus.STALE, client.tryRead(KEY, row));
      assertThrows(IllegalStateException.class, row::get);
      assertEquals(ReadStatus.UNAVAILABLE, client.read(KEY, row));
      assertThrows(IllegalStateException.class, row::exists);
      assertThrows(IllegalStateException.class, () -> client.write(KEY, row));

      loss.remove();
      grid.cluster.awaitHealth();
      assertEquals(ReadStatus.PRESENT, client.read(KEY, row));
      assertEquals(1, row.get().value());
    }
  }

  @ParameterizedTest
  @CsvSource({"201, 1", "8, 10000"})
  void readThatDoesNotFitOneMessageWaitsForTheCopy(int rowCount, int textLength) {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      Counter expected = new Counter(1, "x".repeat(textLength));
      List<Row<Counter>> rows = new ArrayList<>();
      for (int key = 0; key < rowCount; key++) {
        Row<Counter> row = newRow().setKey(key);
        row.set(expected);
        assertEquals(Outcome.APPLIED, reader.getClient().write(KEY, row).outcome());
        rows.add(newRow().setKey(key));
      }
      CounterCluster.dropFrames(reader);
      grid.cluster.runFor(Duration.ofMillis(5));
      var read = reader.getClient().readAsync(KEY, rows.toArray(Row<?>[]::new));
      grid.cluster.runFor(Duration.ofMillis(200));
      assertFalse(read.isDone());

      reader.interceptMessages(reader.getNode());
      assertEquals(ReadStatus.PRESENT, grid.cluster.awaitResult(read));
      rows.forEach(row -> assertEquals(expected, row.get()));
    }
  }

  /** Returns the simulated time that 10,000 increments take. */
  private static long measureIncrementsNs(
      CounterCluster grid, SimulatedProcess writer, long first) {
    long startTimeNs = grid.cluster.getScheduler().getNowNs();
    for (long value = first; value < first + 10_000; value += 200) {
      grid.assertAppliedInOrder(grid.submitIncrements(writer, 200), value);
    }
    return grid.cluster.getScheduler().getNowNs() - startTimeNs;
  }

  private static long measureLargeWritesNs(CounterCluster grid, SimulatedProcess writer) {
    long startTimeNs = grid.cluster.getScheduler().getNowNs();
    Row<Counter> row = newRow().setKey(KEY + 1);
    row.set(new Counter(1, "x".repeat(10_000)));
    for (int i = 0; i < 30; i++) {
      assertEquals(Outcome.APPLIED, writer.getClient().write(KEY, row).outcome());
    }
    return grid.cluster.getScheduler().getNowNs() - startTimeNs;
  }

  /** Makes every copy report that it needs {@code delayNs}, until the primary has adopted that. */
  private static void adaptReleaseDelay(CounterCluster grid, long delayNs) {
    Node primary = grid.getPrimary().getNode();
    MessageWriter report =
        new MessageWriter(null).begin(MessageType.FRAME_AGE).putLong(delayNs).putByte((byte) 0);
    grid.getPrimary()
        .interceptMessages((sourceId, buffer, offset, length) -> {
          if (buffer.getByte(offset) == MessageType.FRAME_AGE) {
            primary.onMessage(sourceId, report.getBuffer(), 0, report.getPosition());
          } else {
            primary.onMessage(sourceId, buffer, offset, length);
          }
        });
    grid.cluster.runUntil(() -> primary.getStatistics().releaseDelayNs() == delayNs, TIMEOUT);
  }

  /** Reads after every event, until all late packets have arrived. */
  private static void assertRowStaysAbsent(CounterCluster grid, SimulatedProcess reader) {
    grid.cluster.runFor(Duration.ofMillis(1));
    Row<Counter> row = newRow();
    assertFalse(
        grid.cluster
            .getScheduler()
            .runUntil(
                () -> reader.getClient().tryRead(KEY, row) == ReadStatus.PRESENT,
                3 * LATE_DELAY_NS));
    assertEquals(ReadStatus.ABSENT, reader.getClient().read(KEY, row));
  }
}
