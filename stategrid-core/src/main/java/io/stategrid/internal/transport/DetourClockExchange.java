package io.stategrid.internal.transport;

import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Exchanges clock samples with the hosts that only a detour reaches. The samples in the heads of
 * packets need a direct link, and without any, copies cannot prove their freshness.
 *
 * <pre>
 * 0 sourceHostInstanceId i64, 8 sendTimeNs i64, 16 echoSendTimeNs i64, 24 echoReceiveTimeNs i64
 * </pre>
 */
final class DetourClockExchange {
  private static final long SAMPLE_INTERVAL_NS = 10_000_000;
  private static final int SAMPLE_LENGTH = 32;

  private final UnsafeBuffer sample = new UnsafeBuffer(new byte[SAMPLE_LENGTH]);
  private final TransportContext context;
  private final PeerTable peers;
  private final Router router;
  private final Outbox outbox;
  private long nextSampleNs;

  DetourClockExchange(TransportContext context, PeerTable peers, Router router, Outbox outbox) {
    this.context = context;
    this.peers = peers;
    this.router = router;
    this.outbox = outbox;
  }

  /** Adds the due samples to the outbox. Only the relay calls this. */
  void sendSamples(long pollTimeNs) {
    if (pollTimeNs < nextSampleNs) {
      return;
    }
    nextSampleNs = pollTimeNs + SAMPLE_INTERVAL_NS;
    List<RemoteHost> hosts = peers.getHosts();
    for (int index = 0; index < hosts.size(); index++) {
      RemoteHost host = hosts.get(index);
      if (router.isReachedOnlyByDetour(host)) {
        sample.putLong(0, context.hostInstanceId());
        sample.putLong(8, context.clock().getTimeNs());
        sample.putLong(16, host.clockBounds.getLowSampleRemoteNs());
        sample.putLong(24, host.clockBounds.getLowSampleLocalNs());
        outbox.addFrame(
            host.nextHop.getRelay(),
            FrameBuffer.CLOCK_SAMPLE,
            context.memberId(),
            host.hostInstanceId,
            sample,
            0,
            SAMPLE_LENGTH);
      }
    }
  }

  /** Handles a sample whose target is the local host instance. */
  void onSample(DirectBuffer buffer, int offset, int length) {
    RemoteHost host = length == SAMPLE_LENGTH ? peers.findHost(buffer.getLong(offset)) : null;
    if (host != null) {
      host.clockBounds.observeRemoteTime(buffer.getLong(offset + 8), context.clock().getTimeNs());
      host.clockBounds.observeEcho(buffer.getLong(offset + 16), buffer.getLong(offset + 24));
    }
  }
}
