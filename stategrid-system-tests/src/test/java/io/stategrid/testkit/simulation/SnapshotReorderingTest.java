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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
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
      ChunkReverser reverser = new ChunkReverser(grid, backup.getNode());
      backup.interceptMessages(reverser);
      grid.cluster.awaitHealth();

      assertTrue(reverser.maxChunkCount > 1, "maxChunkCount=" + reverser.maxChunkCount);
      grid.assertEveryCopyHolds(1);
    }
  }

  /** Delivers the chunks of each millisecond in reverse order, and drops their retransmissions. */
  private static final class ChunkReverser implements MessageHandler {
    private record ChunkId(long sourceId, long transferId, int chunkIndex) {}

    private final CounterCluster grid;
    private final Node node;
    private final Deque<Runnable> deliveries = new ArrayDeque<>();
    private final Set<ChunkId> receivedIds = new HashSet<>();
    private long deliveryTimeNs;
    private int maxChunkCount;

    ChunkReverser(CounterCluster grid, Node node) {
      this.grid = grid;
      this.node = node;
    }

    @Override
    public void onMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
      long nowNs = grid.cluster.getScheduler().getNowNs();
      if (nowNs > deliveryTimeNs) {
        deliveryTimeNs = nowNs + 1_000_000;
        maxChunkCount = Math.max(maxChunkCount, deliveries.size());
        while (!deliveries.isEmpty()) {
          deliveries.removeLast().run();
        }
      }

      MessageReader reader = new MessageReader(Short.MAX_VALUE).wrap(buffer, offset, length);
      if (reader.getByte() != MessageType.FETCH_CHUNK) {
        node.onMessage(sourceId, buffer, offset, length);
        return;
      }

      reader.skip(Short.BYTES + Long.BYTES + Integer.BYTES + 2); // From partitionId to epoch.
      ChunkId id = new ChunkId(sourceId, reader.getLong(), reader.getInt());
      byte[] bytes = new byte[length];
      buffer.getBytes(offset, bytes);
      if (id.chunkIndex() <= 0) {
        node.onMessage(sourceId, buffer, offset, length);
      } else if (receivedIds.add(id)) {
        deliveries.add(() -> node.onMessage(sourceId, new UnsafeBuffer(bytes), 0, length));
      }
    }
  }
}
