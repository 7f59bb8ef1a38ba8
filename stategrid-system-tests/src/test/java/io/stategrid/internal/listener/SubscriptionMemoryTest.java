package io.stategrid.internal.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.node.Node;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriptionMemoryTest {
  public record Text(String value) {}

  private static final Table<Text> HALTS = Table.of("halts", Text.class);

  @AutoClose
  private final SimulatedCluster cluster =
      new SimulatedCluster(1, (_, builder) -> builder.addTable(HALTS).setRequiredBackups(0));

  private final SimulatedProcess process = cluster.addHost(1).getProcesses().getFirst();

  @BeforeEach
  void startCluster() {
    cluster.startAll();
  }

  @Test
  void closeFreesBufferOfSubscriptionThatIsStillReachable() {
    List<Subscription<Text>> subscriptions = new ArrayList<>();
    long startBytes = getDirectMemoryBytes();

    for (int count = 0; count < 20; count++) {
      subscriptions.add(
          process.getNode().getListenerAgent().subscribe(HALTS, OptionalLong.empty(), 4 << 20));
      subscriptions.getLast().close();
      cluster.runFor(Duration.ofMillis(10));
    }

    assertTrue(getDirectMemoryBytes() - startBytes < 4 << 20);
    for (Subscription<Text> subscription : subscriptions) {
      subscription.close();
      assertThrows(IllegalStateException.class, () -> subscription.poll(null));
    }
  }

  @Test
  void scanEmptiesRingWhileItSkipsRowsOfOtherRoutingKeys() {
    Row<Text> row = HALTS.newRow();
    for (int key = 0; key < 1000; key++) {
      row.setKey(key).set(new Text(""));
      process.getClient().write(1, row);
    }
    Selection selection = new Selection(List.of(HALTS), OptionalLong.of(0));
    SubscriptionChannel channel =
        new SubscriptionChannel(selection, List.of(0), Subscription.MIN_BUFFER_SIZE, _ -> {});
    UnsafeBuffer message = new UnsafeBuffer(new byte[Subscription.MIN_BUFFER_SIZE / 10]);
    channel.writeMessage(ChangeRecord.SNAPSHOT_TYPE, message, ChangeRecord.HEADER_LENGTH);
    message.putInt(0, 1); // The changes are those of another partition.
    List<Boolean> writeResults = new ArrayList<>();
    List<Long> snapshotLengths = new ArrayList<>();
    ChannelReader.Sink sink =
        new ChannelReader.Sink() {
          @Override
          public void onSnapshot(int partitionId, CopySnapshot snapshot, Runnable progressHandler) {
            snapshotLengths.add(snapshot.getLength());
          }

          @Override
          public void onScanProgress() {
            writeResults.add(
                channel.writeMessage(ChangeRecord.CHANGE_TYPE, message, message.capacity()));
          }
        };
    Node node = process.getNode();
    CopyScan scan =
        new CopyScan(
            () -> node.getLocalReader().openView(node.getPartitionId(1)), selection, false);

    new ChannelReader(channel, _ -> scan, () -> 0, 1, sink).poll();

    assertEquals(List.of(0L), snapshotLengths);
    assertTrue(writeResults.size() > 15, "progressCount=" + writeResults.size());
    assertFalse(writeResults.contains(false));
  }

  private static long getDirectMemoryBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(bean -> bean.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getTotalCapacity)
        .sum();
  }
}
