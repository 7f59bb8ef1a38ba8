package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Admits only well-formed packets of this cluster, and tells a misconfigured sender why not. */
final class PacketValidator {
  private static final long REFUSAL_INTERVAL_NS = 5_000_000;

  /** The flags that refer to fields of the host part. */
  private static final int HOST_PART_FLAGS =
      PacketFormat.FROM_RELAY
          | PacketFormat.REPLY_REQUESTED
          | PacketFormat.BY_ADDRESS
          | PacketFormat.IDENTITY;

  private final TransportContext context;
  private final SectionGuard guard;
  private final int clusterNameHash;
  private final byte[] refusalBytes = new byte[PacketFormat.REFUSAL_LENGTH];
  private final PacketContent content = new PacketContent();
  private long nextRefusalNs;
  private volatile @Nullable String lastRefusal;

  PacketValidator(TransportContext context) {
    this.context = context;
    this.guard = context.guard();
    this.clusterNameHash = PacketFormat.hashClusterName(context.clusterName());
  }

  @Nullable String getLastRefusal() {
    return lastRefusal;
  }

  /**
   * Returns the verified content, whose buffer holds the head at its offsets until the next call,
   * or null if the datagram is dropped.
   */
  @Nullable PacketContent openPacket(InetSocketAddress source, DirectBuffer packet, int length) {
    if (length < PacketFormat.REFUSAL_LENGTH || length > DatagramEndpoint.MAX_DATAGRAM_LENGTH) {
      return dropMalformed(source, "length", length);
    }
    if (packet.getShort(0) != PacketFormat.MAGIC) {
      return dropMalformed(source, "magic", packet.getChar(0));
    }
    if (length == PacketFormat.REFUSAL_LENGTH) {
      return acceptRefusal(source, packet);
    }
    if (packet.getByte(PacketFormat.VERSION_OFFSET) != PacketFormat.VERSION) {
      return refusePacket(source, packet, Refusal.VERSION);
    }
    if (packet.getInt(PacketFormat.CLUSTER_OFFSET) != clusterNameHash) {
      return refusePacket(source, packet, Refusal.CLUSTER_NAME);
    }
    byte kind = packet.getByte(PacketFormat.KIND_OFFSET);
    if (kind != PacketFormat.KIND_CHECKSUMMED && kind != PacketFormat.KIND_ENCRYPTED) {
      return dropMalformed(source, "kind", kind);
    }
    if (kind != guard.getPacketKind()) {
      return refusePacket(source, packet, Refusal.SECRET_MISSING);
    }
    return openSections(source, packet, length);
  }

  private @Nullable PacketContent openSections(
      InetSocketAddress source, DirectBuffer packet, int length) {
    int tagLength = guard.getTagLength();
    int minLength = PacketFormat.HOST_PART_OFFSET + tagLength;
    if (length < minLength) {
      return dropMalformed(source, "length", length);
    }
    int headEnd = packet.getChar(PacketFormat.HEAD_END_OFFSET);
    if (headEnd < minLength || headEnd > length) {
      return dropMalformed(source, "headEnd", headEnd);
    }
    DirectBuffer opened =
        openSection(
            Section.HEAD,
            packet.getLong(PacketFormat.SEQUENCE_OFFSET),
            packet,
            PacketFormat.HEAD_OFFSET,
            headEnd);
    if (opened == null) {
      return guard.getPacketKind() == PacketFormat.KIND_ENCRYPTED
          ? refusePacket(source, packet, Refusal.SECRET_WRONG)
          : dropMalformed(source, "head checksum", packet.getInt(headEnd - tagLength));
    }
    long bodySequence = opened.getLong(PacketFormat.BODY_SEQUENCE_OFFSET);
    int bodyLength = length - headEnd;
    boolean isBodyValid =
        bodySequence == 0
            ? bodyLength == 0
            : bodyLength > tagLength
                && openSection(Section.BODY, bodySequence, packet, headEnd, length) != null;
    if (!isBodyValid) {
      return dropMalformed(source, "body of length", bodyLength);
    }
    content.buffer = opened;
    content.flags = opened.getChar(PacketFormat.FLAGS_OFFSET);
    content.bodyOffset = headEnd;
    content.bodyLength = Math.max(0, bodyLength - tagLength);
    return checkHead(source, opened, headEnd - tagLength);
  }

  private @Nullable DirectBuffer openSection(
      Section section, long sequence, DirectBuffer packet, int offset, int limit) {
    long memberId = packet.getLong(PacketFormat.SOURCE_OFFSET);
    char keyId = packet.getChar(PacketFormat.KEY_ID_OFFSET);
    return guard.open(section, memberId, keyId, sequence, packet, offset, limit);
  }

  /** Locates the frames of an opened head that ends at {@code limit}. */
  private @Nullable PacketContent checkHead(
      InetSocketAddress source, DirectBuffer head, int limit) {
    long number = head.getLong(PacketFormat.NUMBER_OFFSET);
    if (number < 0 || number > PacketFormat.MAX_NUMBER) {
      return dropMalformed(source, "number", number);
    }
    int offset = PacketFormat.HOST_PART_OFFSET;
    if (content.hasFlag(PacketFormat.HAS_HOST_PART)) {
      if (limit < PacketFormat.HOST_PART_END) {
        return dropMalformed(source, "host part in a head of length", limit);
      }
      int unreachableCount = head.getChar(PacketFormat.UNREACHABLE_COUNT_OFFSET);
      offset = PacketFormat.UNREACHABLE_OFFSET + unreachableCount * Long.BYTES;
      if (unreachableCount > PacketFormat.MAX_UNREACHABLE_COUNT || offset > limit) {
        return dropMalformed(source, "unreachableCount", unreachableCount);
      }
    } else if (!content.hasFlag(PacketFormat.NUMBERED) || content.hasFlag(HOST_PART_FLAGS)) {
      return dropMalformed(source, "flags", content.flags);
    }
    content.headOffset = offset;
    content.headLength = limit - offset;
    boolean isValid;
    if (content.hasFlag(PacketFormat.NAK)) {
      isValid =
          !content.hasFlag(PacketFormat.NUMBERED)
              && content.bodyLength == 0
              && content.headLength >= Long.BYTES;
    } else if (content.isWhole()) {
      isValid = content.hasValidFrames();
    } else {
      isValid = content.hasFlag(PacketFormat.NUMBERED);
    }
    return isValid ? content : dropMalformed(source, "content for flags", content.flags);
  }

  private @Nullable PacketContent dropMalformed(
      InetSocketAddress source, String field, long value) {
    context
        .counters()
        .reportPacket(Counter.MALFORMED_PACKETS, source, "dropped: invalid " + field + "=" + value);
    return null;
  }

  private @Nullable PacketContent refusePacket(
      InetSocketAddress source, DirectBuffer packet, Refusal refusal) {
    context
        .counters()
        .reportPacket(
            Counter.FOREIGN_PACKETS, source, "refused: " + refusal.describe(context.clusterName()));
    long nowNs = context.clock().getTimeNs();
    if (nowNs >= nextRefusalNs) {
      nextRefusalNs = nowNs + REFUSAL_INTERVAL_NS;
      packet.getBytes(0, refusalBytes);
      refusalBytes[PacketFormat.KIND_OFFSET] = refusal.getPacketKind();
      context.endpoint().send(source, refusalBytes, refusalBytes.length, refusalBytes, 0);
    }
    return null;
  }

  /** A refusal is not authenticated, so it only supplies the text of an error. */
  private @Nullable PacketContent acceptRefusal(InetSocketAddress source, DirectBuffer packet) {
    byte kind = packet.getByte(PacketFormat.KIND_OFFSET);
    Refusal refusal = Refusal.findByPacketKind(kind);
    if (refusal == null || packet.getLong(PacketFormat.SOURCE_OFFSET) != context.memberId()) {
      return dropMalformed(source, "refusal of kind", kind);
    }
    String text =
        "the process at %s:%d refuses this one: %s"
            .formatted(
                source.getHostString(), source.getPort(), refusal.describe(context.clusterName()));
    lastRefusal = text;
    context.counters().reportPacket(Counter.REFUSALS_RECEIVED, source, text);
    return null;
  }
}
