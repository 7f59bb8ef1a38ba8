package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import java.time.Duration;
import java.util.List;
import org.agrona.collections.MutableInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Pipelined calls with short arguments, and long results or writes. */
class LargeEntryTest {
  private static final int PIPELINE_DEPTH = 2000;

  public record Lengths(int resultLength, int rowLength) {}

  private static final Processor<Lengths, CounterCluster.Counter> EXPAND =
      Processor.of(
          "expand",
          1,
          Lengths.class,
          CounterCluster.Counter.class,
          (context, arguments, result) -> {
            context
                .getRow(CounterCluster.COUNTERS, 0)
                .set(new CounterCluster.Counter(0, "x".repeat(arguments.get().rowLength())));
            result.set(new CounterCluster.Counter(0, "x".repeat(arguments.get().resultLength())));
          });

  private final CounterCluster grid =
      new CounterCluster(
          1,
          8,
          builder ->
              builder
                  .addProcessor(EXPAND)
                  .setPartitionCount(1)
                  .setDurability(Durability.PROCESS_CRASH));
  private final SimulatedProcess primary = grid.getPrimary();

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void longResultsStayWithinSendWindows() {
    long peakBytes = runBurst(new Lengths(4000, 0));

    assertTrue(peakBytes < 4 << 20, "peakBytes=" + peakBytes);
  }

  @Test
  void resultsThatGrowWithoutWarningSurviveTheirLoss() {
    runBurst(new Lengths(0, 0));

    long peakBytes = runBurst(new Lengths(4000, 0));

    assertTrue(peakBytes < 24 << 20, "peakBytes=" + peakBytes);
  }

  @Test
  void longWritesStayWithinSendWindow() {
    UpdateSession session = grid.getNonReplicas().getFirst().getNode().openSession(PIPELINE_DEPTH);
    Value<Lengths> arguments = EXPAND.getArgumentSchema().newValue();
    arguments.set(new Lengths(0, 16_000));
    grid.getReplicas()
        .forEach(process -> CounterCluster.dropMessages(process, MessageType.APPEND_ACK));
    long startIndex = getLastIndex();

    for (int count = 0; count < 200; count++) {
      assertTrue(session.trySubmit(EXPAND, CounterCluster.KEY, arguments, count));
    }
    grid.cluster.runFor(Duration.ofMillis(10));

    long entryCount = getLastIndex() - startIndex;
    assertTrue(entryCount > 0 && entryCount < 80, "entryCount=" + entryCount);
  }

  @Test
  void primaryBoundsUncommittedWritesThatGrowWithoutWarning() {
    runBurst(new Lengths(0, 0));
    UpdateSession session = grid.getNonReplicas().getFirst().getNode().openSession(PIPELINE_DEPTH);
    Value<Lengths> arguments = EXPAND.getArgumentSchema().newValue();
    arguments.set(new Lengths(0, 16_000));
    CounterCluster.dropMessages(primary, MessageType.APPEND_ACK);
    long startIndex = getLastIndex();

    for (int count = 0; count < 200; count++) {
      assertTrue(session.trySubmit(EXPAND, CounterCluster.KEY, arguments, count));
    }
    grid.cluster.runFor(Duration.ofMillis(10));

    // Four such entries exceed the simulation's budget, and each idle caller adds a receipt.
    long entryCount = getLastIndex() - startIndex;
    assertTrue(entryCount >= 4 && entryCount < 10, "entryCount=" + entryCount);
    primary.interceptMessages(primary.getNode());
    awaitResults(List.of(session));
  }

  @Test
  void burstOfLongWritesWaitsBrieflyForBackupThatRepairsGap() {
    runBurst(new Lengths(0, 0));
    UpdateSession session = grid.getNonReplicas().getFirst().getNode().openSession(PIPELINE_DEPTH);
    Value<Lengths> arguments = EXPAND.getArgumentSchema().newValue();
    arguments.set(new Lengths(0, 16_000));
    SimulatedProcess backup = grid.getReplicas().getLast();
    // The first long entry is lost, and so is each repair.
    MutableInteger longAppendCount = new MutableInteger();
    backup.interceptMessages((sourceId, buffer, offset, length) -> {
      byte type = buffer.getByte(offset);
      boolean isLongAppend = type == MessageType.APPEND && length > 16_000;
      if (type != MessageType.FETCH_ENTRIES
          && !(isLongAppend && longAppendCount.getAndIncrement() == 0)) {
        backup.getNode().onMessage(sourceId, buffer, offset, length);
      }
    });
    long startIndex = getLastIndex();

    for (int count = 0; count < 200; count++) {
      assertTrue(session.trySubmit(EXPAND, CounterCluster.KEY, arguments, count));
    }
    grid.cluster.runFor(Duration.ofMillis(100));
    long entryCount = getLastIndex() - startIndex;

    assertTrue(entryCount >= 4 && entryCount < 50, "entryCount=" + entryCount);
    backup.interceptMessages(backup.getNode());
    awaitResults(List.of(session));
  }

  private long getLastIndex() {
    RowData row = ((RowBuffer<?>) CounterCluster.COUNTERS.newRow().setKey(0)).getData();
    primary
        .getNode()
        .findPrimaryRows(0, grid.getPartition().epoch())
        .readRow(CounterCluster.KEY, row);
    return row.getVersion();
  }

  /**
   * Applies a full pipeline of each caller, and returns the peak of the primary's result memory.
   */
  private long runBurst(Lengths lengths) {
    return awaitResults(submitWithoutResults(lengths));
  }

  private List<UpdateSession> submitWithoutResults(Lengths lengths) {
    Value<Lengths> arguments = EXPAND.getArgumentSchema().newValue();
    arguments.set(lengths);
    List<UpdateSession> sessions =
        grid.getNonReplicas().stream()
            .map(process -> process.getNode().openSession(PIPELINE_DEPTH))
            .toList();
    // Without results, the callers send whole windows by what they knew before.
    grid.getNonReplicas()
        .forEach(process -> CounterCluster.dropMessages(process, MessageType.RESULTS));
    while (sessions.stream().anyMatch(session -> session.getInFlightCount() < PIPELINE_DEPTH)) {
      for (UpdateSession session : sessions) {
        while (session.trySubmit(EXPAND, CounterCluster.KEY, arguments, 0)) {}
      }
      grid.cluster.runFor(Duration.ofMillis(1));
    }
    grid.cluster.runFor(Duration.ofMillis(500));
    return sessions;
  }

  private long awaitResults(List<UpdateSession> sessions) {
    grid.getNonReplicas().forEach(process -> process.interceptMessages(process.getNode()));
    long peakBytes = 0;
    while (sessions.stream().anyMatch(session -> session.getInFlightCount() > 0)) {
      grid.cluster.runFor(Duration.ofMillis(1));
      sessions.forEach(session ->
          session.poll(completion -> assertEquals(Outcome.APPLIED, completion.getOutcome())));
      peakBytes = Math.max(peakBytes, CounterCluster.getStatistic(primary, "result_memory_bytes"));
    }
    return peakBytes;
  }
}
