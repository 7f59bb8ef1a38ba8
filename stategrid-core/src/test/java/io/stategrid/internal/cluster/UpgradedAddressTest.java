package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A directory of format version 1 whose member has a DNS name. */
final class UpgradedAddressTest {
  @Test
  @ExpectedToFail(
      value = "Bug 152: format version 1 has no names, so this looks like a copy",
      withExceptions = AssertionFailedError.class)
  void keepsNodeIdWhenItsNameHasNewIpAddress() throws UnknownHostException {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node process = cluster.processes.getFirst();
    long expectedNodeId = process.nodeId;
    byte[] savedValue = encodeVersionOne(cluster);
    process.kill();

    startUnderName(process, expectedNodeId, savedValue, "seed-0.test");

    assertEquals(expectedNodeId, process.nodeId);
  }

  @Test
  void copyWithOwnNameTakesNewNodeId() throws UnknownHostException {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node original = cluster.processes.getFirst();
    Node copy = cluster.addProcess(0);

    startUnderName(copy, original.nodeId, encodeVersionOne(cluster), "seed-0.staging.test");

    assertNotEquals(original.nodeId, copy.nodeId);
  }

  private static byte[] encodeVersionOne(FakeCluster cluster) {
    Proposal state = cluster.getCoordinator().agent.createRecoveryReport().accepted();
    WireWriter writer = new WireWriter().writeByte(1).writeVarint(state.ballot().term());
    state.write(writer.writeLong(0).writeLong(0).writeBoolean(true));
    return writer.toByteArray();
  }

  private static void startUnderName(Node process, long nodeId, byte[] savedValue, String name)
      throws UnknownHostException {
    process.savedValue = savedValue;
    process.initialNodeId = nodeId;
    InetAddress newAddress = InetAddress.getByAddress(name, new byte[] {127, 0, 0, 99});
    process.settings =
        builder ->
            builder.setAdvertisedAddress(
                new InetSocketAddress(newAddress, process.address.getPort()));
    process.start();
  }
}
