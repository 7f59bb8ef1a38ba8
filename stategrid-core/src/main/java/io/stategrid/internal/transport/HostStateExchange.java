package io.stategrid.internal.transport;

import io.stategrid.internal.clock.ClockBounds;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Shares the relay's clock samples and knowledge of other relays with its siblings, which have the
 * same clock. A record holds one entry per host, all of i64:
 *
 * <pre>
 * 0 hostInstanceId, 8 relayMemberId, 16 relayClaimNs, 24 lowSampleRemoteNs, 32 lowSampleLocalNs
 * 40 highSampleLocalNs, 48 highSampleRemoteNs
 * </pre>
 */
final class HostStateExchange {
  /** A sample of this age has widened the bounds by 2 us. */
  private static final long PUBLISH_INTERVAL_NS = 10_000_000;

  private static final int ENTRY_LENGTH = 56;

  private final UnsafeBuffer entries = new UnsafeBuffer(new byte[64 * ENTRY_LENGTH]);
  private final PeerTable peers;
  private final SiblingRings rings;
  private long nextPublishNs;

  HostStateExchange(PeerTable peers, SiblingRings rings) {
    this.peers = peers;
    this.rings = rings;
  }

  /** Makes the next {@link #publishIfDue} publish, because a sibling is waiting for it. */
  void requestPublication() {
    nextPublishNs = 0;
  }

  void publishIfDue(long nowNs) {
    if (nowNs < nextPublishNs || rings.getSiblings().isEmpty()) {
      return;
    }
    nextPublishNs = nowNs + PUBLISH_INTERVAL_NS;
    List<RemoteHost> hosts = peers.getHosts();
    int offset = 0;
    for (int index = 0; index < hosts.size(); index++) {
      RemoteHost host = hosts.get(index);
      ClockBounds bounds = host.clockBounds;
      entries.putLong(offset, host.hostInstanceId);
      entries.putLong(offset + 8, host.getRelayMemberId());
      entries.putLong(offset + 16, host.getRelayClaimNs());
      entries.putLong(offset + 24, bounds.getLowSampleRemoteNs());
      entries.putLong(offset + 32, bounds.getLowSampleLocalNs());
      entries.putLong(offset + 40, bounds.getHighSampleLocalNs());
      entries.putLong(offset + 48, bounds.getHighSampleRemoteNs());
      offset += ENTRY_LENGTH;
      if (offset == entries.capacity() || index == hosts.size() - 1) {
        rings.write(SiblingRings.HOST_STATE, 0, 0, entries, 0, offset);
        offset = 0;
      }
    }
  }

  void applyRecord(DirectBuffer record, int length) {
    for (int offset = 0; offset + ENTRY_LENGTH <= length; offset += ENTRY_LENGTH) {
      RemoteHost host = peers.findHost(record.getLong(offset));
      if (host != null) {
        host.observeRelay(record.getLong(offset + 8), record.getLong(offset + 16));
        host.clockBounds.observeRemoteTime(
            record.getLong(offset + 24), record.getLong(offset + 32));
        host.clockBounds.observeEcho(record.getLong(offset + 40), record.getLong(offset + 48));
      }
    }
  }
}
