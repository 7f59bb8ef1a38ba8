package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.transfer.RecordSink;
import io.stategrid.internal.transfer.RecordSource;
import io.stategrid.internal.transfer.Transfer;
import io.stategrid.internal.transfer.TransferKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bulk channel by itself, with a source of numbered records. */
class BulkChannelTest {
  private static final int RECORD_COUNT = 40;

  private final List<NumberedRecords> sources = new ArrayList<>();
  private Consumer<GridConfig.Builder> secrets = _ -> {};
  private final CounterCluster grid =
      new CounterCluster(1, 4, builder -> secrets.accept(builder.setPartitionCount(2)));
  private final SimulatedProcess server = grid.cluster.getProcesses().get(3);
  private final SimulatedProcess client = grid.cluster.getProcesses().get(2);
  private int failingRecordIndex = -1;

  /** Both the source and the sink of records whose length and content follow from their index. */
  private final class NumberedRecords implements RecordSource, RecordSink {
    int index;
    int callCount;
    int closeCount;
    boolean isComplete;

    @Override
    public int readRecord(MutableDirectBuffer buffer) throws IOException {
      if (index == failingRecordIndex) {
        throw new IOException("planned failure");
      }
      if (index == RECORD_COUNT || callCount++ % 3 == 0) {
        return index == RECORD_COUNT ? END : PENDING;
      }
      byte[] record = createRecord(index++);
      buffer.putBytes(0, record);
      return record.length;
    }

    @Override
    public boolean offerRecord(DirectBuffer buffer, int length) {
      if (callCount++ % 4 == 0) {
        return false;
      }
      byte[] record = new byte[length];
      buffer.getBytes(0, record);
      assertArrayEquals(createRecord(index++), record);
      return true;
    }

    @Override
    public void complete() {
      isComplete = true;
    }

    @Override
    public void close() {
      closeCount++;
    }

    private static byte[] createRecord(int index) {
      byte[] record = new byte[index == 1 ? Transfer.MAX_RECORD_LENGTH : 1 + index * 97];
      new SplittableRandom(index).nextBytes(record);
      return record;
    }
  }

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsArriveInOrderOverLossyNarrowLink(boolean isEncrypted) {
    if (isEncrypted) {
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      for (SimulatedProcess process : grid.cluster.getProcesses()) {
        String own = process.equals(server) ? "the old cluster secret" : "the new cluster secret";
        String other = process.equals(server) ? "the new cluster secret" : "the old cluster secret";
        secrets = builder -> builder.setClusterSecret(own).setAcceptedClusterSecret(other);
        process.start();
      }
      grid.cluster.awaitHealth();
    }
    grid.cluster.getNetwork().setConditions(new NetworkConditions(30_000, 20_000, 0.03, 0, 0, 0));
    grid.cluster.getNetwork().setBandwidth(client.getHost(), new Bandwidth(20_000_000, 8000));
    assertTransferCompletes(client);
  }

  @Test
  void memberServesItselfWithoutNetwork() {
    grid.cluster
        .getNetwork()
        .dropPackets(packet -> packet.source().equals(server) && packet.target().equals(server));
    assertTransferCompletes(server);
  }

  @Test
  void pauseOfBothEndsIsNoTimeout() {
    NumberedRecords sink = new NumberedRecords();
    Transfer transfer = startAndAwaitRecord(sink);
    Stream.of(server, client)
        .flatMap(process -> process.getTransferThreads().stream())
        .forEach(thread -> thread.pause(3_000_000_000L));
    assertEquals(Transfer.State.COMPLETE, awaitEnd(transfer));
  }

  @ParameterizedTest
  @CsvSource({
    "kill, reset",
    "reset, reset",
    "pause, no progress",
    "split, down",
    "throw, planned",
    "cancel, cancelled"
  })
  void faultFailsTransferAndReleasesBothEnds(String fault, String expectedReason) {
    NumberedRecords sink = new NumberedRecords();
    Transfer transfer = startAndAwaitRecord(sink);
    switch (fault) {
      case "kill" -> server.kill();
      case "reset" -> client.resetConnections();
      case "pause" -> server.getTransferThreads().forEach(thread -> thread.pause(2_500_000_000L));
      case "split" ->
          grid.cluster
              .getNetwork()
              .dropPackets(packet -> packet.crossesBoundaryOf(server.getHost()));
      case "throw" -> failingRecordIndex = RECORD_COUNT - 1;
      default -> transfer.cancel();
    }
    assertEquals(Transfer.State.FAILED, awaitEnd(transfer));
    assertTrue(
        String.valueOf(transfer.getFailure()).contains(expectedReason), transfer.getFailure());
    assertFalse(sink.isComplete);
    assertEquals(1, sink.closeCount);
    grid.cluster.runUntil(() -> sources.getFirst().closeCount == 1, CounterCluster.TIMEOUT);
  }

  @Test
  void sourceServesBoundedNumberOfTransfers() {
    installServer();
    List<Transfer> transfers = new ArrayList<>();
    for (SimulatedProcess process : grid.cluster.getProcesses().subList(0, 3)) {
      IntStream.range(0, 2)
          .forEach(_ -> transfers.add(startTransfer(process, new NumberedRecords(), 1)));
    }
    List<Transfer.State> states = transfers.stream().map(this::awaitEnd).sorted().toList();
    assertEquals(4, states.lastIndexOf(Transfer.State.COMPLETE) + 1, states.toString());
    assertEquals(List.of(Transfer.State.BUSY, Transfer.State.BUSY), states.subList(4, 6));
  }

  @Test
  void receiverQueuesTransfersBeyondItsLimit() {
    installServer();
    List<Transfer> transfers =
        IntStream.range(0, 5)
            .mapToObj(_ -> startTransfer(client, new NumberedRecords(), 1))
            .toList();
    transfers.forEach(transfer -> assertEquals(Transfer.State.COMPLETE, awaitEnd(transfer)));
  }

  @Test
  void refusedAndMalformedRequestsOpenNoSource() {
    installServer();
    assertEquals(Transfer.State.REFUSED, awaitEnd(startTransfer(client, new NumberedRecords(), 2)));
    assertEquals(Transfer.State.REFUSED, awaitEnd(startTransfer(client, new NumberedRecords(), 0)));
    assertEquals(1, CounterCluster.getStatistic(server, "malformed_messages"));
    assertEquals(List.of(), sources);
  }

  private void assertTransferCompletes(SimulatedProcess receiver) {
    installServer();
    NumberedRecords sink = new NumberedRecords();
    assertEquals(Transfer.State.COMPLETE, awaitEnd(startTransfer(receiver, sink, 1)));
    assertTrue(sink.isComplete);
    assertEquals(RECORD_COUNT, sink.index);
    assertEquals(List.of(1, 1), List.of(sink.closeCount, sources.getFirst().closeCount));
  }

  private Transfer startAndAwaitRecord(NumberedRecords sink) {
    installServer();
    Transfer transfer = startTransfer(client, sink, 1);
    grid.cluster.runUntil(() -> sink.index > 0, CounterCluster.TIMEOUT);
    return transfer;
  }

  /** The server accepts a request of exactly one byte. */
  private void installServer() {
    server
        .getNode()
        .getTransferAgent()
        .setServer(
            TransferKind.REPLICA,
            (_, _, request) -> {
              request.getByte();
              if (request.getRemainingLength() > 0) {
                return null;
              }
              sources.add(new NumberedRecords());
              return sources.getLast();
            });
  }

  private Transfer startTransfer(SimulatedProcess receiver, RecordSink sink, int requestLength) {
    return receiver
        .getNode()
        .getTransferAgent()
        .startTransfer(
            TransferKind.REPLICA, 1, server.getNode().getMemberId(), new byte[requestLength], sink);
  }

  private Transfer.State awaitEnd(Transfer transfer) {
    grid.cluster.runUntil(transfer::isFinished, CounterCluster.TIMEOUT);
    return transfer.getState();
  }
}
