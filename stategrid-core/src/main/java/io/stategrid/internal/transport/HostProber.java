package io.stategrid.internal.transport;

import io.stategrid.internal.transport.TransportCounters.Counter;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends the packets that no traffic has caused: heartbeats to idle neighbours, clock samples to all
 * other hosts, and requests that find the relay or the clock of a silent or new host.
 */
final class HostProber {
  private static final long SCAN_INTERVAL_NS = 2_000_000;
  private static final long RETRY_STEP_NS = 5_000_000;
  private static final long PADDING_INTERVAL_NS = 50_000_000;

  /** Exceeds a jumbo frame. */
  private static final DirectBuffer PADDING = new UnsafeBuffer(new byte[9_100]);

  private final PeerTable peers;
  private final Router router;
  private final PacketWriter writer;
  private final TransportCounters counters;
  private long nextScanNs;
  private long nextPaddingNs;
  private int paddedIndex;

  HostProber(PeerTable peers, Router router, PacketWriter writer, TransportCounters counters) {
    this.peers = peers;
    this.router = router;
    this.writer = writer;
    this.counters = counters;
  }

  void sendHeartbeats(long nowNs) {
    if (nowNs >= nextPaddingNs && !router.neighbours.isEmpty()) {
      nextPaddingNs = nowNs + PADDING_INTERVAL_NS;
      paddedIndex = (paddedIndex + 1) % router.neighbours.size();
      sendLongHeartbeat(router.neighbours.get(paddedIndex));
    }
    for (int index = 0; index < router.neighbours.size(); index++) {
      RemoteHost host = router.neighbours.get(index);
      if (nowNs - host.health.lateness.getLastSendNs() >= LinkHealth.HEARTBEAT_INTERVAL_NS) {
        writer.sendPacket(host.getRelay(), 0);
      }
    }
  }

  /** Sends the probes that are due at the time of the last poll. */
  void sendProbes(long pollTimeNs) {
    if (pollTimeNs < nextScanNs) {
      return;
    }
    nextScanNs = pollTimeNs + SCAN_INTERVAL_NS;
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      RemoteHost host = hosts.get(index);
      router.checkTimeout(host, pollTimeNs);
      if (pollTimeNs < host.nextProbeNs) {
        continue;
      }
      if (!host.health.isHeard() || !host.clockBounds.isKnown()) {
        requestReply(host, pollTimeNs);
        continue;
      }
      host.unansweredProbeCount = 0;
      if (!host.isNeighbour) {
        // A phase per host spreads the probes, so that none waits behind a batch of others.
        long intervalNs = host.health.updateProbeIntervalNs(host.clockBounds, pollTimeNs);
        long phaseNs = intervalNs * index / hosts.size();
        host.nextProbeNs = pollTimeNs + intervalNs - (pollTimeNs + phaseNs) % intervalNs;
        sendProbe(host.getRelay(), 0);
      }
    }
  }

  /** Lets the {@link LinkMeter} find a loss of long packets, or its end, without any load. */
  private void sendLongHeartbeat(RemoteHost host) {
    Link relay = host.getRelay();
    if (host.health.isHeard()
        && relay.frames.isEmpty()
        && relay.meter.getDelayMs() < LinkQuality.HIGH_DELAY_MS) {
      relay.frames.add(FrameBuffer.PADDING, 0, 0, PADDING, 0, PADDING.capacity());
      writer.sendPacket(relay, 0);
    }
  }

  /** Asks the members in turn: the known relay may be dead, and any reply names the current one. */
  private void requestReply(RemoteHost host, long nowNs) {
    Link member = host.members.get(Math.floorMod(host.unansweredProbeCount++, host.members.size()));
    long retryDelayNs =
        Math.max(RETRY_STEP_NS, 2 * router.getTickIntervalNs()) * host.unansweredProbeCount;
    host.nextProbeNs = nowNs + Math.min(retryDelayNs, LinkHealth.PROBE_INTERVAL_NS);
    sendProbe(member, PacketFormat.REPLY_REQUESTED);
  }

  void sendProbe(Link member, int flags) {
    counters.increment(Counter.PROBES_SENT);
    writer.sendPacket(member, flags);
  }
}
