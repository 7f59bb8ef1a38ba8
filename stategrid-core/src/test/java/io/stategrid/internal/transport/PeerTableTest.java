package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.stategrid.internal.clock.ClockBounds;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PeerTableTest {
  private static final long PERMANENT_ID = 2;
  private static final long FORMER_ID = 3;

  private final PeerTable table = new PeerTable(1, 1);
  private long nextCommandId = 100;

  @Test
  void keepsClockBoundsOfPresentHostsAndOfLatestFormerHostsOnly() {
    ClockBounds formerBounds = admitHost(FORMER_ID);
    ClockBounds permanentBounds = table.findClockBounds(PERMANENT_ID);

    admitCommands(PeerTable.MAX_FORMER_HOST_COUNT);
    assertSame(formerBounds, admitHost(FORMER_ID));

    admitCommands(PeerTable.MAX_FORMER_HOST_COUNT + 1);
    table.setPeers(List.of(), 0);
    assertNotSame(formerBounds, admitHost(FORMER_ID));
    assertSame(permanentBounds, table.findClockBounds(PERMANENT_ID));
  }

  private void admitCommands(int commandCount) {
    for (int index = 0; index < commandCount; index++) {
      admitHost(nextCommandId++);
    }
  }

  /** Replaces all peers but the permanent one. */
  private ClockBounds admitHost(long id) {
    table.setPeers(List.of(createPeer(PERMANENT_ID), createPeer(id)), 0);
    return table.findClockBounds(id);
  }

  private static Peer createPeer(long id) {
    return new Peer(id, id, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), true, true);
  }
}
