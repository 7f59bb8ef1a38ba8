package io.stategrid.internal.transport;

import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** The local member's ring, and the rings of its siblings: the other members on its host. */
final class SiblingRings {
  /** A record for the sibling that is its target. */
  static final int LOCAL_MESSAGE = 1;

  /** A record for a member on another host, which the relay sends on. */
  static final int OUTBOUND_MESSAGE = 2;

  /** A record for every sibling. */
  static final int LOCAL_BROADCAST = 3;

  /** A record for every sibling, which the relay also sends to the other hosts. */
  static final int OUTBOUND_BROADCAST = 4;

  /** A record of {@link HostStateExchange}. */
  static final int HOST_STATE = 5;

  private static final int POLL_BYTE_LIMIT = 2 << 20;

  private static final int BACKLOG_RECORD_COUNT = 1000;

  private static final long REPAIR_INTERVAL_NS = 250_000_000;

  record Sibling(long memberId, RingReader reader) {}

  private final HostRings rings;
  private final TransportContext context;
  private final RingWriter writer;
  private List<Sibling> siblings = new ArrayList<>();
  private List<Peer> peers = List.of();
  private boolean hasMissingRing;
  private long nextRepairNs = Long.MIN_VALUE;
  private boolean hadBacklog;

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
        addSibling(peer.memberId());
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
      if (openSiblings.get(index).reader().getStatus() == HostRings.REPLACED_STATUS) {
        rings.closeRing(openSiblings.remove(index).memberId());
        needsReopening = true;
      }
    }
    if (needsReopening) {
      setPeers(peers);
    }
  }

  List<Sibling> getSiblings() {
    return siblings;
  }

  /** Appends a record to the local ring, unless nobody reads it. */
  void write(int type, long source, long target, DirectBuffer buffer, int offset, int length) {
    if (!siblings.isEmpty()) {
      writer.write(type, source, target, buffer, offset, length);
    }
  }

  void writeHeartbeat(long deadlineNs, int status) {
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
      RingReader reader = polledSiblings.get(index).reader();
      long previousLapCount = reader.getLapCount();
      recordCount += reader.poll(handler, POLL_BYTE_LIMIT);
      lapCount += reader.getLapCount() - previousLapCount;
    }
    context.counters().add(Counter.RING_LAPS, lapCount);
    hadBacklog = lapCount > 0 || recordCount > BACKLOG_RECORD_COUNT;
    return recordCount;
  }

  /** Returns whether the last poll lost records or read very many. */
  boolean hadBacklog() {
    return hadBacklog;
  }

  private void addSibling(long memberId) {
    for (Sibling sibling : openSiblings) {
      if (sibling.memberId() == memberId) {
        siblings.add(sibling);
        return;
      }
    }
    // A member creates its ring before it joins. If it is missing, the process has died or the file
    // was deleted.
    RingReader reader = rings.openRing(memberId);
    hasMissingRing |= reader == null;
    if (reader != null) {
      openSiblings.add(new Sibling(memberId, reader));
      siblings.add(openSiblings.getLast());
    }
  }

  private void closeFormerSiblings() {
    for (Sibling sibling : openSiblings) {
      if (!siblings.contains(sibling)) {
        rings.closeRing(sibling.memberId());
      }
    }
    openSiblings.retainAll(siblings);
  }
}
