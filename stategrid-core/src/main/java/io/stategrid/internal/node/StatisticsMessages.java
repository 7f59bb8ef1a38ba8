package io.stategrid.internal.node;

import io.stategrid.HotKey;
import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Kind;
import io.stategrid.MemberProblem.Severity;
import io.stategrid.MemberStatistics;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.node.MemberReply.RemovedMember;
import io.stategrid.internal.partition.WritableLog;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request for one member's statistics, by address, and the reply.
 *
 * <pre>
 * STATISTICS_REQUEST: requestId i64
 * STATISTICS_REPLY:   formatVersion u8, then the components of {@link MemberReply} in order
 * </pre>
 */
public final class StatisticsMessages {
  private static final int FORMAT_VERSION = 3;
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Severity> SEVERITIES = List.of(Severity.values());

  // A reply must fit in one message, however many counters and problems there are.
  private static final int MAX_COUNTER_COUNT = 300;
  private static final int MAX_PROBLEM_COUNT = 16;
  private static final int MAX_PROBLEM_MESSAGE_LENGTH = 800;

  private StatisticsMessages() {}

  /** Asks the member at {@code address}. The request or its reply may be lost. */
  public static void sendRequest(Transport transport, InetSocketAddress address, long requestId) {
    sendMessage(
        transport,
        address,
        new WireWriter().writeByte(MessageType.STATISTICS_REQUEST).writeLong(requestId));
  }

  /** Answers the request that {@code transport} is delivering. */
  static void sendReply(Transport transport, MemberReply reply) {
    InetSocketAddress address = transport.getSourceAddress();
    if (address == null) {
      return;
    }
    WireWriter writer = new WireWriter();
    writer
        .writeByte(MessageType.STATISTICS_REPLY)
        .writeByte(FORMAT_VERSION)
        .writeLong(reply.requestId())
        .writeLong(reply.clusterId())
        .writeVarint(reply.stateVersion())
        .writeLong(reply.coordinatorMemberId())
        .writeList(
            reply.writableLogs(),
            log ->
                writer
                    .writeVarint(log.partitionId())
                    .writeVarint(log.commitIndex())
                    .writeBoolean(log.hasUncommittedEntries())
                    .writeList(log.laggingBackupIds(), writer::writeLong))
        .writeList(
            reply.removedMembers(),
            member ->
                writer
                    .writeLong(member.memberId())
                    .writeString(member.hostName())
                    .writeAddress(member.address())
                    .writeBoolean(member.ownPartitions())
                    .writeVarint(member.elapsedNs()))
        .writeList(reply.exitedMemberIds(), writer::writeLong)
        .writeList(reply.faultyLinkHostNames(), writer::writeString);
    writeStatistics(writer, reply.statistics());
    sendMessage(transport, address, writer);
  }

  private static void writeStatistics(WireWriter writer, MemberStatistics statistics) {
    writer
        .writeLong(statistics.releaseDelayNs())
        .writeVarint(statistics.primaryPartitionCount())
        .writeVarint(statistics.readablePartitionCount())
        .writeVarint(statistics.copyLagNs())
        .writeList(
            statistics.hotKeys(),
            key -> writer.writeLong(key.routingKey()).writeVarint(key.updatesPerSecond()))
        .writeList(
            // Only the counters of slow processors are unbounded in number, so they go last.
            statistics.counters().entrySet().stream()
                .sorted(
                    Comparator.comparing(
                        counter -> counter.getKey().startsWith("slow_processor_calls.")))
                .limit(MAX_COUNTER_COUNT)
                .toList(),
            counter -> writer.writeString(counter.getKey()).writeVarint(counter.getValue()))
        .writeList(
            statistics.problems().stream().limit(MAX_PROBLEM_COUNT).toList(),
            problem -> writeProblem(writer, problem));
  }

  /**
   * Decodes a reply, or returns null for a message of another type.
   *
   * @throws WireFormatException if the reply is malformed or has another version
   */
  public static @Nullable MemberReply decodeReply(DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    WireReader reader = new WireReader(bytes);
    if (reader.readByte() != MessageType.STATISTICS_REPLY) {
      return null;
    }
    reader.readFormatVersion(FORMAT_VERSION);
    return new MemberReply(
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        reader.readLong(),
        reader.readList(() ->
            new WritableLog(
                reader.readInt(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readList(reader::readLong))),
        reader.readList(() ->
            new RemovedMember(
                reader.readLong(),
                reader.readString(),
                reader.readAddress(),
                reader.readBoolean(),
                reader.readVarint())),
        reader.readList(reader::readLong),
        reader.readList(reader::readString),
        readStatistics(reader));
  }

  private static MemberStatistics readStatistics(WireReader reader) {
    return new MemberStatistics(
        reader.readLong(),
        reader.readInt(),
        reader.readInt(),
        reader.readVarint(),
        reader.readList(() -> new HotKey(reader.readLong(), reader.readVarint())),
        readCounters(reader),
        reader.readList(() ->
            new MemberProblem(
                reader.readChoice(KINDS), reader.readChoice(SEVERITIES), reader.readString())));
  }

  private static void writeProblem(WireWriter writer, MemberProblem problem) {
    String message = problem.message();
    writer
        .writeVarint(KINDS.indexOf(problem.kind()))
        .writeVarint(SEVERITIES.indexOf(problem.severity()))
        .writeString(message.substring(0, Math.min(message.length(), MAX_PROBLEM_MESSAGE_LENGTH)));
  }

  private static Map<String, Long> readCounters(WireReader reader) {
    Map<String, Long> counters = new TreeMap<>();
    for (int count = reader.readInt(); count > 0; count--) {
      counters.put(reader.readString(), reader.readVarint());
    }
    return counters;
  }

  private static void sendMessage(
      Transport transport, InetSocketAddress address, WireWriter writer) {
    byte[] bytes = writer.toByteArray();
    if (bytes.length <= Transport.MAX_MESSAGE_LENGTH) {
      transport.sendToAddress(address, new UnsafeBuffer(bytes), 0, bytes.length);
    }
  }
}
