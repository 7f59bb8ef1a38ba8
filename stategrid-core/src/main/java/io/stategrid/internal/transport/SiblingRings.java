package io.stategrid.internal.transport;

import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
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

  /** A record for every frame subscriber. */
  static final int LOCAL_FRAME = 6;

  /** A record for every frame subscriber, which the relay also sends to the other hosts. */
  static final int OUTBOUND_FRAME = 7;

  /** An outbound message for which no relay is woken. */
  static final int DEFERRED_MESSAGE = 8;

  /** The bits of a heartbeat's status that belong to {@link RelayElection}. */
  static final int RELAY_STATUS_MASK = 0x3f;

  private static final int BATCHES_FRAMES = 0x40;
  private static final int FRAME_SUBSCRIBER = 0x80;

  /** The bits from here on number a sleep that new records should end, or are 0. */
  private static final int SLEEP_NUMBER_SHIFT = 8;

  private static final int MAX_SLEEP_NUMBER = (1 << 20) - 1;

  /** Sleeping siblings must skip the records for others before the writer laps them. */
  private static final int MAX_UNANNOUNCED_BYTES = 1 << 20;

  private static final int POLL_BYTE_LIMIT = 2 << 20;

  private static final int BACKLOG_RECORD_COUNT = 1000;

  private static final long REPAIR_INTERVAL_NS = 250_000_000;

  /** Another member of this host. */
  static final class Sibling {
    final long memberId;
    final RingReader reader;
    private boolean hasNewRecords;
    private int wokenSleepNumber;

    Sibling(long memberId, RingReader reader) {
      this.memberId = memberId;
      this.reader = reader;
    }

    private boolean isFrameSubscriber() {
      return (reader.getStatus() & FRAME_SUBSCRIBER) != 0;
    }

    private boolean isWokenByFrames() {
      return (reader.getStatus() & (FRAME_SUBSCRIBER | BATCHES_FRAMES)) == FRAME_SUBSCRIBER;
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
  private boolean isFrameSubscriber;
  private boolean isBatchingFrames;
  private boolean hasNewRecords;
  private long relayMemberId;
  private long heartbeatDeadlineNs;
  private int status;
  private int sleepNumber;
  private int unannouncedBytes;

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
      if (openSiblings.get(index).reader.getStatus() == HostRings.REPLACED_STATUS) {
        rings.closeRing(openSiblings.remove(index).memberId);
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

  boolean isFrameSubscriber() {
    return isFrameSubscriber;
  }

  void setFrameSubscriber(boolean isSubscriber) {
    isFrameSubscriber = isSubscriber;
  }

  boolean isWokenByFrames() {
    return isFrameSubscriber && !isBatchingFrames;
  }

  void setBatchingFrames(boolean isBatching) {
    isBatchingFrames = isBatching;
  }

  void setRelayMemberId(long memberId) {
    relayMemberId = memberId;
  }

  /** Appends a record to the local ring, unless nobody reads it. {@link #wakeReaders} follows. */
  void write(int type, long source, long target, DirectBuffer buffer, int offset, int length) {
    boolean isOverdue = unannouncedBytes > MAX_UNANNOUNCED_BYTES;
    boolean hasReader = false;
    for (int index = 0; index < siblings.size(); index++) {
      Sibling sibling = siblings.get(index);
      boolean isReader = isAddressedTo(sibling, type, target);
      hasReader |= type != LOCAL_FRAME || sibling.isFrameSubscriber();
      sibling.hasNewRecords |= isReader || isOverdue;
    }
    if (hasReader) {
      writer.write(type, source, target, buffer, offset, length);
      unannouncedBytes = isOverdue ? 0 : unannouncedBytes + length;
      hasNewRecords = true;
    }
  }

  /** Passes the id of each sleeping sibling that has new records to {@code waker}, once. */
  void wakeReaders(LongConsumer waker) {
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
        waker.accept(sibling.memberId);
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

  void writeHeartbeat(long deadlineNs, int relayStatus) {
    heartbeatDeadlineNs = deadlineNs;
    status =
        relayStatus
            | (isFrameSubscriber ? FRAME_SUBSCRIBER : 0)
            | (isBatchingFrames ? BATCHES_FRAMES : 0);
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

  private boolean isAddressedTo(Sibling sibling, int type, long target) {
    return switch (type) {
      case LOCAL_MESSAGE -> sibling.memberId == target;
      case OUTBOUND_MESSAGE -> sibling.memberId == relayMemberId;
      case LOCAL_FRAME -> sibling.isWokenByFrames();
      case OUTBOUND_FRAME -> sibling.memberId == relayMemberId || sibling.isWokenByFrames();
      case HOST_STATE, DEFERRED_MESSAGE -> false;
      default -> true;
    };
  }

  private void addSibling(long memberId) {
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
      openSiblings.add(new Sibling(memberId, reader));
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
