package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.transport.TransportCounters.Counter;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Admits only well-formed packets of this cluster, and tells a misconfigured sender why not. */
final class PacketValidator {
  private static final long REFUSAL_INTERVAL_NS = 5_000_000;

  private final TransportContext context;
  private final SectionGuard guard;
  private final int clusterNameHash;
  private final byte[] refusalBytes = new byte[PacketFormat.REFUSAL_LENGTH];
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

  /** Returns the buffer that holds the verified head and body, or null if the packet is dropped. */
  @Nullable DirectBuffer openPacket(InetSocketAddress source, DirectBuffer packet, int length) {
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

  private @Nullable DirectBuffer openSections(
      InetSocketAddress source, DirectBuffer packet, int length) {
    int tagLength = guard.getTagLength();
    if (length < PacketFormat.REPORTS_OFFSET + tagLength) {
      return dropMalformed(source, "length", length);
    }
    int headEnd = packet.getInt(PacketFormat.HEAD_END_OFFSET);
    if (headEnd < PacketFormat.REPORTS_OFFSET + tagLength || headEnd > length) {
      return dropMalformed(source, "headEnd", headEnd);
    }
    long memberId = packet.getLong(PacketFormat.SOURCE_OFFSET);
    long sequence = packet.getLong(PacketFormat.SEQUENCE_OFFSET);
    DirectBuffer opened =
        guard.open(Section.HEAD, memberId, sequence, packet, PacketFormat.HEAD_OFFSET, headEnd);
    if (opened == null) {
      return guard.getPacketKind() == PacketFormat.KIND_ENCRYPTED
          ? refusePacket(source, packet, Refusal.SECRET_WRONG)
          : dropMalformed(source, "head checksum", packet.getInt(headEnd - tagLength));
    }
    int reportCount = opened.getChar(PacketFormat.REPORT_COUNT_OFFSET);
    if (reportCount > PacketFormat.MAX_REPORT_COUNT) {
      return dropMalformed(source, "reportCount", reportCount);
    }
    if (!FrameBuffer.isValid(opened, getFramesOffset(opened), headEnd - tagLength)) {
      return dropMalformed(source, "frames in a head of length", headEnd);
    }
    long bodySequence = opened.getLong(PacketFormat.BODY_SEQUENCE_OFFSET);
    int bodyLength = length - headEnd;
    boolean isBodyValid =
        bodySequence == 0
            ? bodyLength == 0
            : bodyLength > tagLength
                && guard.open(Section.BODY, memberId, bodySequence, packet, headEnd, length) != null
                && FrameBuffer.isValid(opened, headEnd, length - tagLength);
    return isBodyValid ? opened : dropMalformed(source, "body of length", bodyLength);
  }

  /** Returns the offset of the first frame in an opened head. */
  static int getFramesOffset(DirectBuffer opened) {
    return PacketFormat.getReportOffset(opened.getChar(PacketFormat.REPORT_COUNT_OFFSET));
  }

  private @Nullable DirectBuffer dropMalformed(InetSocketAddress source, String field, long value) {
    context
        .counters()
        .reportPacket(Counter.MALFORMED_PACKETS, source, "dropped: invalid " + field + "=" + value);
    return null;
  }

  private @Nullable DirectBuffer refusePacket(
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
  private @Nullable DirectBuffer acceptRefusal(InetSocketAddress source, DirectBuffer packet) {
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
