package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A directory of format version 1 whose member has a DNS name. */
final class UpgradedAddressTest {
  @Test
  @ExpectedToFail("Bug 152: format version 1 has no names, so this looks like a copy")
  void keepsNodeIdWhenItsNameHasNewIpAddress() throws UnknownHostException {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Proposal state = cluster.getCoordinator().agent.createRecoveryReport().accepted();
    Node process = cluster.processes.getFirst();
    long expectedNodeId = process.nodeId;
    process.kill();
    WireWriter writer = new WireWriter().writeByte(1).writeVarint(state.ballot().term());
    state.write(writer.writeLong(0).writeLong(0).writeBoolean(true));
    process.savedValue = writer.toByteArray();
    process.initialNodeId = process.nodeId;
    InetAddress newAddress = InetAddress.getByAddress("seed-0.test", new byte[] {127, 0, 0, 99});
    process.settings =
        builder ->
            builder.setAdvertisedAddress(
                new InetSocketAddress(newAddress, process.address.getPort()));

    process.start();

    assertEquals(expectedNodeId, process.nodeId);
  }
}
