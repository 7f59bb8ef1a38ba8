package io.stategrid.internal.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.internal.platform.DatagramEndpoint;
import java.util.zip.CRC32C;

/**
 * The layout of a datagram, in little endian.
 *
 * <pre>
 * prefix     0 magic u16, 2 version u8, 3 kind u8, 4 clusterNameHash i32, 8 sourceMemberId i64
 *           16 sequence i64, 24 headEnd u16, 26 keyId u16
 * head      28 flags u16, 30 oldestDistance u16, 32 targetMemberId i64 (0 = any), 40 number i64
 *           48 ackDelayUs u16, 50 ackNumber u48, 56 bodySequence i64 (0 = no body)
 *           64 the host part if {@link #HAS_HOST_PART}, then frames or a NAK, tag
 * host part 64 sourceHostInstanceId i64, 72 relayMemberId i64 (0 = unknown), 80 sendTimeNs i64
 *           88 echoHostInstanceId i64, 96 echoSendTimeNs i64, 104 echoReceiveTimeNs i64
 *          112 unreachableCount u16, 114 ids of the neighbour hosts that the source cannot reach
 * NAK       the highest sequence received i64, a bit for each number from ackNumber on (1 = held)
 * body      headEnd: broadcast frames, tag
 * </pre>
 *
 * <p>Head and body each end in a {@link SectionGuard}'s tag, so the body is sealed once for all its
 * targets. A packet that exceeds one datagram is cut into segments of this same layout: first the
 * slices of its body, then the frames of its head. Each is authenticated by itself.
 *
 * <p>The sequence counts all sections that the source seals, and never repeats. The number counts
 * the segments to one target, and a retransmission repeats it. The source can still repeat the
 * numbers from number - oldestDistance on. It has received all of the target's below ackNumber, the
 * last of them ackDelayUs ago.
 *
 * <p>The echo states that a packet which the echoed host sent at echoSendTimeNs, on that host's
 * clock, had arrived by echoReceiveTimeNs on the source's clock. A packet with {@link #BY_ADDRESS}
 * or {@link #IDENTITY} has no echo: its echoHostInstanceId is 0, and offset 96 holds addressId i64,
 * the asking process's number for the address that it sent to.
 *
 * <p>A refusal is the first 16 bytes of the refused packet, with the kind of a {@link Refusal}.
 * These bytes keep their meaning in every version.
 */
final class PacketFormat {
  static final short MAGIC = 0x4753;
  static final byte VERSION = 5;
  static final byte KIND_CHECKSUMMED = 0;
  static final byte KIND_ENCRYPTED = 1;

  static final int VERSION_OFFSET = 2;
  static final int KIND_OFFSET = 3;
  static final int CLUSTER_OFFSET = 4;
  static final int SOURCE_OFFSET = 8;
  static final int REFUSAL_LENGTH = 16;
  static final int SEQUENCE_OFFSET = DatagramEndpoint.DEFERRAL_OFFSET;
  static final int HEAD_END_OFFSET = 24;
  static final int KEY_ID_OFFSET = 26;
  static final int HEAD_OFFSET = 28;
  static final int FLAGS_OFFSET = 28;
  static final int OLDEST_DISTANCE_OFFSET = 30;
  static final int TARGET_OFFSET = 32;
  static final int NUMBER_OFFSET = 40;
  static final int ACK_OFFSET = 48;
  static final int BODY_SEQUENCE_OFFSET = 56;
  static final int HOST_PART_OFFSET = 64;
  static final int SOURCE_HOST_OFFSET = 64;
  static final int RELAY_OFFSET = 72;
  static final int SEND_TIME_OFFSET = 80;
  static final int ECHO_HOST_OFFSET = 88;
  static final int ECHO_SEND_TIME_OFFSET = 96;
  static final int ADDRESS_ID_OFFSET = ECHO_SEND_TIME_OFFSET;
  static final int ECHO_RECEIVE_TIME_OFFSET = 104;
  static final int UNREACHABLE_COUNT_OFFSET = 112;
  static final int UNREACHABLE_OFFSET = 114;

  /** The end of a host part that lists no host. */
  static final int HOST_PART_END = UNREACHABLE_OFFSET;

  /** The source is its host's relay, so the packet is a heartbeat of the link. */
  static final int FROM_RELAY = 1;

  /** The source has recently received a heartbeat from the target's host. */
  static final int HEARS_TARGET = 2;

  /** The target forwards the body to the other hosts of its column. */
  static final int FORWARD_BODY = 4;

  /** The target answers with an empty packet. */
  static final int REPLY_REQUESTED = 8;

  /** The source knows the target by its address only. */
  static final int BY_ADDRESS = 16;

  /** The source's host is often late, so routes should avoid it. */
  static final int SLOW_HOST = 32;

  /** Answers a {@link #BY_ADDRESS} packet whose targetMemberId was not that of its receiver. */
  static final int IDENTITY = 64;

  /** Set unless a segment leaves no room for the host part. */
  static final int HAS_HOST_PART = 128;

  /**
   * A segment, which is ordered and repaired. Any other datagram names the source's next number.
   */
  static final int NUMBERED = 256;

  /** The segment continues the packet of the previous number. */
  static final int HAS_PREDECESSOR = 512;

  /** The next number continues the segment's packet. */
  static final int HAS_SUCCESSOR = 1024;

  /** The target answers in its next flush, with an empty packet if it has no other. */
  static final int ACK_REQUESTED = 2048;

  /** The head holds a NAK in place of frames. */
  static final int NAK = 4096;

  /** The datagram need not wake its receiver. The socket sees that by an odd sequence. */
  static final int DEFERRED = 8192;

  /** So many fit a heartbeat at the smallest MTU. */
  static final int MAX_UNREACHABLE_COUNT = 48;

  /** The most numbers between the oldest unacknowledged segment and the next. */
  static final int MAX_NUMBER_SPAN = 2048;

  static final int MAX_NAK_LENGTH = Long.BYTES + MAX_NUMBER_SPAN / Byte.SIZE;

  /** Stands for any longer delay too. */
  static final long MAX_ACK_DELAY_NS = Character.MAX_VALUE * 1000L;

  static final long MAX_NUMBER = (1L << 48) - 1;

  /** The room for the frames of head and body together. */
  static final int MAX_FRAMES_LENGTH =
      DatagramEndpoint.MAX_DATAGRAM_LENGTH
          - UNREACHABLE_OFFSET
          - MAX_UNREACHABLE_COUNT * Long.BYTES
          - 2 * SectionGuard.MAX_TAG_LENGTH;

  private PacketFormat() {}

  static boolean hasSuccessor(int flags) {
    return (flags & HAS_SUCCESSOR) != 0;
  }

  static long encodeAck(long ackNumber, long ackDelayNs) {
    return ackNumber << Character.SIZE | Math.clamp(ackDelayNs, 0, MAX_ACK_DELAY_NS) / 1000;
  }

  static long decodeAckNumber(long ack) {
    return ack >>> Character.SIZE;
  }

  static long decodeAckDelayNs(long ack) {
    return (char) ack * 1000L;
  }

  static int hashClusterName(String clusterName) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterName.getBytes(UTF_8));
    return (int) checksum.getValue();
  }
}
