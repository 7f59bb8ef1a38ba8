package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Row;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.transport.MessageHandler;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SnapshotReorderingTest {
  @Test
  void snapshotNeedsNoRetryWhenChunksOfEachResponseArriveInReverse() {
    try (CounterCluster grid =
        new CounterCluster(
            1,
            3,
            config ->
                config
                    .setTickInterval(Duration.ofMillis(4))
                    .setReleaseDelay(Duration.ofMillis(20)))) {
      SimulatedProcess caller = grid.getPrimary();
      for (long rowKey = 100; rowKey < 200; rowKey++) {
        Row<Counter> row = COUNTERS.newRow().setKey(rowKey);
        row.set(new Counter(rowKey, "x".repeat(10_000)));
        assertEquals(Outcome.APPLIED, caller.getClient().write(KEY, row).outcome());
      }
      grid.assertIncrementReturns(caller, 1);
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill); // Discards the log tails.
      grid.cluster.startAll();

      SimulatedProcess backup = grid.getReplicas().getLast();
      grid.cluster.getNetwork().setConditions(new NetworkConditions(30_000, 0, 0, 0, 0, 0));
      backup.kill();
      backup.replaceDisk(grid.cluster.createDisk());
      backup.start();
      ChunkReverser reverser = new ChunkReverser(backup.getNode());
      backup.interceptMessages(reverser);
      grid.cluster.awaitHealth();

      assertTrue(reverser.maxChunkCount > 1, "maxChunkCount=" + reverser.maxChunkCount);
      grid.assertEveryCopyHolds(1);
    }
  }

  /** Delivers the chunks of each response in reverse order, and drops their retransmissions. */
  private static final class ChunkReverser implements MessageHandler {
    private record TransferKey(long sourceId, int partitionId, boolean isForCopy, long transferId) {}

    private record ChunkId(TransferKey transfer, int chunkIndex) {}

    private final Node node;
    private final Map<TransferKey, List<DirectBuffer>> pendingChunks = new HashMap<>();
    private final Set<ChunkId> deliveredIds = new HashSet<>();
    private int maxChunkCount;

    ChunkReverser(Node node) {
      this.node = node;
    }

    @Override
    public void onMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
      MessageReader reader = new MessageReader(Short.MAX_VALUE).wrap(buffer, offset, length);
      if (reader.getByte() != MessageType.FETCH_CHUNK) {
        node.onMessage(sourceId, buffer, offset, length);
        return;
      }
      int partitionId = reader.getPartitionId();
      boolean isForCopy = reader.getBoolean();
      reader.skip(3 * Long.BYTES + 1 + Integer.BYTES); // From requestId to baseIndex.
      TransferKey id = new TransferKey(sourceId, partitionId, isForCopy, reader.getLong());
      if (!deliveredIds.add(new ChunkId(id, reader.getInt()))) {
        return;
      }
      boolean endsResponse = reader.getBoolean();
      byte[] bytes = new byte[length];
      buffer.getBytes(offset, bytes);
      List<DirectBuffer> chunks = pendingChunks.computeIfAbsent(id, _ -> new ArrayList<>());
      chunks.addFirst(new UnsafeBuffer(bytes));
      if (endsResponse) {
        pendingChunks.remove(id);
        maxChunkCount = Math.max(maxChunkCount, chunks.size());
        chunks.forEach(chunk -> node.onMessage(sourceId, chunk, 0, chunk.capacity()));
      }
    }
  }
}
