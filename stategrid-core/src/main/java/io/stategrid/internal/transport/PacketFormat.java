package io.stategrid.internal.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.internal.platform.DatagramEndpoint;
import java.util.zip.CRC32C;

/**
 * The layout of a datagram, in little endian.
 *
 * <pre>
 * prefix    0 magic u16, 2 version u8, 3 kind u8, 4 clusterNameHash i32, 8 sourceMemberId i64
 *          16 sequence i64, 24 headEnd i32
 * head     28 flags u16, 30 reportCount u16, 32 targetMemberId i64 (0 = any)
 *          40 sourceHostInstanceId i64, 48 relayMemberId i64 (0 = unknown), 56 sendTimeNs i64
 *          64 echoHostInstanceId i64, 72 echoSendTimeNs i64, 80 echoReceiveTimeNs i64
 *          88 bodySequence i64 (0 = no body)
 *          96 acknowledgedSendTimeNs i64 (0 = none), 104 shortPacketCount u16
 *         106 longPacketCount u16, 108 lossPercent u8 and 109 delayMs u8 of the target's packets
 *         110 reportCount times hostInstanceId i64 and its {@link LinkReports} flags u8
 *             frames, tag
 * body      headEnd: broadcast frames, tag
 * </pre>
 *
 * <p>Head and body each end in a {@link SectionGuard}'s tag, so the body is sealed once for all its
 * targets. The echo states that a packet which the echoed host sent at echoSendTimeNs, on that
 * host's clock, had arrived by echoReceiveTimeNs on the source's clock. A packet with {@link
 * #BY_ADDRESS} or {@link #IDENTITY} has no echo: its echoHostInstanceId is 0, and offset 72 holds
 * addressId i64, the asking process's number for the address that it sent to.
 *
 * <p>The acknowledgement is the send time of the target's newest packet that the source has
 * received, and whose broadcasts it has forwarded.
 *
 * <p>A refusal is the first 16 bytes of the refused packet, with the kind of a {@link Refusal}.
 * These bytes keep their meaning in every version.
 */
final class PacketFormat {
  static final short MAGIC = 0x4753;
  static final byte VERSION = 14;
  static final byte KIND_CHECKSUMMED = 0;
  static final byte KIND_ENCRYPTED = 1;

  static final int VERSION_OFFSET = 2;
  static final int KIND_OFFSET = 3;
  static final int CLUSTER_OFFSET = 4;
  static final int SOURCE_OFFSET = 8;
  static final int REFUSAL_LENGTH = 16;
  static final int SEQUENCE_OFFSET = 16;
  static final int HEAD_END_OFFSET = 24;
  static final int HEAD_OFFSET = 28;
  static final int FLAGS_OFFSET = 28;
  static final int REPORT_COUNT_OFFSET = 30;
  static final int TARGET_OFFSET = 32;
  static final int SOURCE_HOST_OFFSET = 40;
  static final int RELAY_OFFSET = 48;
  static final int SEND_TIME_OFFSET = 56;
  static final int ECHO_HOST_OFFSET = 64;
  static final int ECHO_SEND_TIME_OFFSET = 72;
  static final int ADDRESS_ID_OFFSET = ECHO_SEND_TIME_OFFSET;
  static final int ECHO_RECEIVE_TIME_OFFSET = 80;
  static final int BODY_SEQUENCE_OFFSET = 88;
  static final int ACKNOWLEDGEMENT_OFFSET = 96;
  static final int SHORT_PACKET_COUNT_OFFSET = 104;
  static final int LONG_PACKET_COUNT_OFFSET = 106;
  static final int LOSS_PERCENT_OFFSET = 108;
  static final int DELAY_MS_OFFSET = 109;
  static final int REPORTS_OFFSET = 110;
  private static final int REPORT_LENGTH = 9;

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

  /** Answers a {@link #BY_ADDRESS} packet whose targetMemberId was not that of its receiver. */
  static final int IDENTITY = 64;

  /** The packet counts, the loss and the delay are set; see {@link LinkMeter}. */
  static final int HAS_PACKET_COUNTS = 128;

  /** The source has recently missed many packets from the target's host. */
  static final int INBOUND_LOSS = 256;

  /** Answers a {@link #REPLY_REQUESTED} packet. */
  static final int REPLY = 512;

  static final int MAX_REPORT_COUNT = 64;

  /** The room for the frames of head and body together. */
  static final int MAX_FRAMES_LENGTH =
      DatagramEndpoint.MAX_DATAGRAM_LENGTH
          - getReportOffset(MAX_REPORT_COUNT)
          - 2 * SectionGuard.MAX_TAG_LENGTH;

  private PacketFormat() {}

  static int getReportOffset(int index) {
    return REPORTS_OFFSET + index * REPORT_LENGTH;
  }

  static int hashClusterName(String clusterName) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterName.getBytes(UTF_8));
    return (int) checksum.getValue();
  }
}
