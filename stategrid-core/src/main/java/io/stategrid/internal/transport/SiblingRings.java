package io.stategrid.internal.transport;

import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.lang.invoke.VarHandle;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * The local member's ring, and the rings of its siblings: the other members on its host.
 *
 * <p>A record's target is the sibling that must act on it, or 0. If that sibling has announced a
 * sleep in its heartbeat, it is woken by an empty datagram, once for each sleep.
 *
 * <pre>
 * heartbeat status: bits 0 to 6 RelayElection, bit 7 hasOnlyDirectRoutes, bit 8 isLoaded,
 *                   bits 9 to 30 sleepNumber (0 = awake)
 * </pre>
 */
final class SiblingRings {
  /** A record for the sibling that is its target. */
  static final int LOCAL_MESSAGE = 1;

  /** A record for a member on another host. That member is its source, and the relay its target. */
  static final int OUTBOUND_MESSAGE = 2;

  /** A record for every sibling. */
  static final int LOCAL_BROADCAST = 3;

  /** A record for every sibling. Its target is the relay, which sends it to the other hosts. */
  static final int OUTBOUND_BROADCAST = 4;

  /** A record of {@link HostStateExchange}. */
  static final int HOST_STATE = 5;

  /** Like {@link #OUTBOUND_MESSAGE}, but for every member on that member's host. */
  static final int OUTBOUND_HOST_MESSAGE = 6;

  /** Added to the type of a broadcast that only the readers of the change stream need. */
  static final int STREAM_FLAG = 8;

  private static final int DIRECT_ROUTES = 1 << 7;
  private static final int LOADED = 1 << 8;
  private static final int SLEEP_NUMBER_SHIFT = 9;
  private static final int MAX_SLEEP_NUMBER = Integer.MAX_VALUE >> SLEEP_NUMBER_SHIFT;
  private static final byte[] NO_BYTES = {};
  private static final int POLL_BYTE_LIMIT = 2 << 20;

  private static final int BACKLOG_RECORD_COUNT = 1000;

  private static final long MIN_PROBE_INTERVAL_NS = 5_000_000;
  private static final long REPAIR_INTERVAL_NS = 250_000_000;

  /** Another member on this host. */
  static final class Sibling {
    final long memberId;
    final InetSocketAddress address;
    final RingReader reader;
    private boolean hasNewRecords;
    private int wokenSleepNumber;
    private long observedDeadlineNs;
    private long nextProbeNs;
    private long probeIntervalNs;
    private boolean hasEnded;

    Sibling(Peer peer, RingReader reader) {
      memberId = peer.memberId();
      address = peer.address();
      this.reader = reader;
    }

    int getRelayStatus() {
      return reader.getStatus() & (DIRECT_ROUTES - 1);
    }

    boolean hasOnlyDirectRoutes() {
      return (reader.getStatus() & DIRECT_ROUTES) != 0;
    }

    boolean isLive(long nowNs, long minDeadlineNs) {
      return !hasEnded && Math.max(reader.getHeartbeatDeadlineNs(), minDeadlineNs) > nowNs;
    }

    boolean isLoaded() {
      return (reader.getStatus() & LOADED) != 0;
    }
  }

  private final HostRings rings;
  private final TransportContext context;
  private final RingWriter writer;
  private List<Sibling> siblings = new ArrayList<>();
  private List<Peer> peers = List.of();
  private boolean hasMissingRing;
  private long nextRepairNs = Long.MIN_VALUE;
  private boolean hadBacklog;
  private boolean hasNewRecords;
  private boolean isLoaded;
  private boolean hasOnlyDirectRoutes;
  private long polledMemberId;
  private long heartbeatDeadlineNs;
  private int status;
  private int sleepNumber;
  private int streamMessageType = Integer.MIN_VALUE;

  /** Includes former siblings until the next poll, because one may be removed while it is read. */
  private final List<Sibling> openSiblings = new ArrayList<>();

  SiblingRings(TransportContext context, HostRings rings) {
    this.context = context;
    this.rings = rings;
    this.writer = rings.createRing(context.memberId());
  }

  void setPeers(List<Peer> peers) {
    this.peers = peers;
    hasMissingRing = false;
    siblings = new ArrayList<>();
    for (Peer peer : peers) {
      if (peer.hostInstanceId() == context.hostInstanceId()
          && peer.memberId() != context.memberId()) {
        addSibling(peer);
      }
    }
  }

  /** Recovers from the deletion of ring files. It must not be called during a {@link #poll}. */
  void repairRings(long nowNs) {
    boolean needsReopening = false;
    if (nowNs >= nextRepairNs) {
      nextRepairNs = nowNs + REPAIR_INTERVAL_NS;
      rings.restoreRing();
      needsReopening = hasMissingRing;
    }
    for (int index = openSiblings.size() - 1; index >= 0; index--) {
      if (openSiblings.get(index).reader.getStatus() == HostRings.REPLACED_STATUS) {
        rings.closeRing(openSiblings.remove(index).memberId);
        needsReopening = true;
      }
    }
    if (needsReopening) {
      setPeers(peers);
    }
  }

  void setStreamMessageType(byte type) {
    streamMessageType = type;
  }

  /**
   * Returns whether the process of a live {@code sibling} has ended. The kernel is asked once its
   * heartbeat has not changed for {@code silenceNs}, and then at doubling intervals, so a crash
   * need not wait for a timeout that covers lateness.
   */
  boolean detectEnd(Sibling sibling, long nowNs, long silenceNs) {
    long deadlineNs = sibling.reader.getHeartbeatDeadlineNs();
    if (deadlineNs != sibling.observedDeadlineNs) {
      sibling.observedDeadlineNs = deadlineNs;
      sibling.probeIntervalNs = Math.max(MIN_PROBE_INTERVAL_NS, silenceNs);
      sibling.nextProbeNs = nowNs + sibling.probeIntervalNs;
    } else if (nowNs >= sibling.nextProbeNs) {
      sibling.probeIntervalNs *= 2;
      sibling.nextProbeNs = nowNs + sibling.probeIntervalNs;
      sibling.hasEnded = rings.hasWriterEnded(sibling.memberId);
    }
    return sibling.hasEnded;
  }

  List<Sibling> getSiblings() {
    return siblings;
  }

  /** Appends a record to the local ring, unless nobody reads it. {@link #wakeTargets} follows. */
  void write(int type, long source, long target, DirectBuffer buffer, int offset, int length) {
    if (siblings.isEmpty()) {
      return;
    }
    boolean isBroadcast = type == LOCAL_BROADCAST || type == OUTBOUND_BROADCAST;
    boolean isStream = isBroadcast && buffer.getByte(offset) == streamMessageType;
    writer.write(isStream ? type | STREAM_FLAG : type, source, target, buffer, offset, length);
    for (int index = 0; index < siblings.size(); index++) {
      Sibling sibling = siblings.get(index);
      if (sibling.memberId == target) {
        sibling.hasNewRecords = true;
        hasNewRecords = true;
      }
    }
  }

  /** Passes a datagram to the endpoint for each sleeping sibling that has new records. */
  void wakeTargets() {
    if (!hasNewRecords) {
      return;
    }
    hasNewRecords = false;
    VarHandle.fullFence(); // Pairs with that of tryBeginSleep: one side sees the other's write.
    for (int index = 0; index < siblings.size(); index++) {
      Sibling sibling = siblings.get(index);
      int number = sibling.hasNewRecords ? sibling.reader.getStatus() >> SLEEP_NUMBER_SHIFT : 0;
      sibling.hasNewRecords = false;
      if (number > 0 && number != sibling.wokenSleepNumber) {
        sibling.wokenSleepNumber = number;
        context.endpoint().send(sibling.address, NO_BYTES, 0, NO_BYTES, 0);
        context.counters().increment(Counter.SIBLING_WAKE_UPS);
      }
    }
  }

  /** Asks the siblings for a wake-up until the next heartbeat. Returns false if a record waits. */
  boolean tryBeginSleep() {
    if (siblings.isEmpty()) {
      return true;
    }
    sleepNumber = sleepNumber % MAX_SLEEP_NUMBER + 1;
    writer.writeHeartbeat(heartbeatDeadlineNs, status | sleepNumber << SLEEP_NUMBER_SHIFT);
    VarHandle.fullFence();
    for (int index = 0; index < siblings.size(); index++) {
      if (siblings.get(index).reader.hasUnreadRecords()) {
        return false;
      }
    }
    return true;
  }

  /** Sets whether the next heartbeats say that this member sends only on its ticks. */
  void setLoaded(boolean isLoaded) {
    this.isLoaded = isLoaded;
  }

  /** Sets whether the next heartbeats say that this member is a relay that needs no detour. */
  void setOnlyDirectRoutes(boolean hasOnlyDirectRoutes) {
    this.hasOnlyDirectRoutes = hasOnlyDirectRoutes;
  }

  void writeHeartbeat(long deadlineNs, int relayStatus) {
    heartbeatDeadlineNs = deadlineNs;
    status = relayStatus | (isLoaded ? LOADED : 0) | (hasOnlyDirectRoutes ? DIRECT_ROUTES : 0);
    writer.writeHeartbeat(deadlineNs, status);
  }

  /** Reads a bounded part of each sibling's ring, and returns the number of records delivered. */
  int poll(RingReader.RecordHandler handler) {
    List<Sibling> polledSiblings = siblings;
    if (openSiblings.size() > polledSiblings.size()) {
      closeFormerSiblings();
    }
    int recordCount = 0;
    long lapCount = 0;
    for (int index = 0; index < polledSiblings.size(); index++) {
      RingReader reader = polledSiblings.get(index).reader;
      polledMemberId = polledSiblings.get(index).memberId;
      long previousLapCount = reader.getLapCount();
      recordCount += reader.poll(handler, POLL_BYTE_LIMIT);
      lapCount += reader.getLapCount() - previousLapCount;
    }
    context.counters().add(Counter.RING_LAPS, lapCount);
    hadBacklog = lapCount > 0 || recordCount > BACKLOG_RECORD_COUNT;
    return recordCount;
  }

  /** Returns the writer of the record that {@link #poll} is delivering. */
  long getPolledMemberId() {
    return polledMemberId;
  }

  /** Returns whether the last poll lost records or read very many. */
  boolean hadBacklog() {
    return hadBacklog;
  }

  private void addSibling(Peer peer) {
    long memberId = peer.memberId();
    for (Sibling sibling : openSiblings) {
      if (sibling.memberId == memberId) {
        siblings.add(sibling);
        return;
      }
    }
    // A member creates its ring before it joins. If it is missing, the process has died or the file
    // was deleted.
    RingReader reader = rings.openRing(memberId);
    hasMissingRing |= reader == null;
    if (reader != null) {
      openSiblings.add(new Sibling(peer, reader));
      siblings.add(openSiblings.getLast());
    }
  }

  private void closeFormerSiblings() {
    for (Sibling sibling : openSiblings) {
      if (!siblings.contains(sibling)) {
        rings.closeRing(sibling.memberId);
      }
    }
    openSiblings.retainAll(siblings);
  }
}
