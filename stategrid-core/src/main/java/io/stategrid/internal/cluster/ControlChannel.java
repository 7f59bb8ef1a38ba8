package io.stategrid.internal.cluster;

import static io.stategrid.internal.protocol.MessageType.FIRST_DATA_PLANE_TYPE;

import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.transport.Transport;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Frames control messages, and splits and reassembles those that exceed one transport message.
 *
 * <pre>
 * message:  type u8 | formatVersion u8 | clusterId i64 (0 = none known) | body
 * FRAGMENT: messageId varint | fragmentCount varint | fragmentIndex varint | length varint | bytes
 * </pre>
 */
final class ControlChannel {
  /** The first byte of a message is the constant's position plus 1, so only append here. */
  enum MessageType {
    CONSENSUS,
    HEARTBEAT,
    FORWARDED_HEARTBEAT,
    HEARTBEAT_REPLY,
    /** Asks for a heartbeat at once. */
    PROBE,
    STATE,
    OPERATOR_REQUEST,
    OPERATOR_REPLY,
    FRAGMENT,
    /** Asks for the complete latest state to be sent to the address in the body. */
    STATE_DELEGATION,
    CLUSTER_QUERY,
    CLUSTER_ANSWER,
    CREATION_REQUEST,
    CREATION_REPLY,
    CREATION_QUERY,
    SEED_REPORT,
    ADMISSION_NOTICE,
    CATALOG_REQUEST,
    RECOVERY_QUERY,
    RECOVERY_ORDER,
    RECOVERY_REPORT,
    CATALOG_REPLY
  }

  /** A complete message; {@code body} is positioned after the header. */
  record Message(MessageType type, long clusterId, WireReader body) {}

  private record Assembly(long source, long messageId, List<byte @Nullable []> fragments) {}

  private static final int FORMAT_VERSION = 5;
  private static final List<MessageType> TYPES = List.of(MessageType.values());
  private static final int FRAGMENT_LENGTH = Transport.MAX_MESSAGE_LENGTH - 100;
  private static final int MAX_FRAGMENT_COUNT = 64;
  private static final int MAX_ASSEMBLY_COUNT = 8;

  private final Transport transport;
  private final ArrayDeque<Assembly> assemblies = new ArrayDeque<>();
  private final WireWriter writer = new WireWriter();
  private final WireReader reusedReader = new WireReader(new byte[0]);
  private long clusterId;
  private long nextMessageId;

  ControlChannel(Transport transport) {
    this.transport = transport;
  }

  long getClusterId() {
    return clusterId;
  }

  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  void send(InetSocketAddress address, MessageType type, Consumer<WireWriter> body) {
    body.accept(startMessage(type));
    if (writer.getLength() <= FRAGMENT_LENGTH) {
      transport.sendToAddress(address, writer.getBuffer(), 0, writer.getLength());
    } else {
      send(address, createFrames());
    }
  }

  /** Sends the result of {@link #encode}. */
  void send(InetSocketAddress address, List<DirectBuffer> frames) {
    for (DirectBuffer frame : frames) {
      transport.sendToAddress(address, frame, 0, frame.capacity());
    }
  }

  /** Broadcasts the result of {@link #encode}. */
  void broadcast(List<DirectBuffer> frames) {
    for (DirectBuffer frame : frames) {
      transport.broadcast(frame, 0, frame.capacity());
    }
  }

  /** Returns the transport messages of one control message, which may be sent many times. */
  List<DirectBuffer> encode(MessageType type, Consumer<WireWriter> body) {
    body.accept(startMessage(type));
    return createFrames();
  }

  private List<DirectBuffer> createFrames() {
    byte[] bytes = writer.toByteArray();
    if (bytes.length <= FRAGMENT_LENGTH) {
      return List.of(new UnsafeBuffer(bytes));
    }
    List<DirectBuffer> frames = new ArrayList<>();
    int fragmentCount = Math.ceilDiv(bytes.length, FRAGMENT_LENGTH);
    nextMessageId++;
    for (int index = 0; index < fragmentCount; index++) {
      int start = index * FRAGMENT_LENGTH;
      WireWriter fragment = startMessage(MessageType.FRAGMENT);
      fragment.writeVarint(nextMessageId).writeVarint(fragmentCount).writeVarint(index);
      fragment.writeBytes(
          Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + FRAGMENT_LENGTH)));
      frames.add(new UnsafeBuffer(fragment.toByteArray()));
    }
    return frames;
  }

  /**
   * Returns the message that these bytes complete, or null if fragments are missing. Its body is
   * valid until the next call.
   */
  @Nullable Message decode(long source, DirectBuffer buffer, int offset, int length) {
    Message message = decodeHeader(reusedReader.reset(buffer, offset, length));
    return message.type() == MessageType.FRAGMENT ? addFragment(source, message.body()) : message;
  }

  /** Polls the transport of a process that is not a member, for messages of {@code type}. */
  void pollReplies(MessageType type, Consumer<Message> handler) {
    transport.poll((source, buffer, offset, length) -> {
      if (buffer.getByte(offset) >= FIRST_DATA_PLANE_TYPE) {
        return; // A late answer to another request on this transport.
      }
      try {
        Message message = decode(source, buffer, offset, length);
        if (message != null && message.type() == type) {
          handler.accept(message);
        }
      } catch (WireFormatException e) {
        MemberLogger.of(ControlChannel.class)
            .log(
                System.Logger.Level.WARNING,
                "ignored a reply from memberId=" + source + ": " + e.getMessage());
      }
    });
  }

  private WireWriter startMessage(MessageType type) {
    return writer
        .reset()
        .writeByte(TYPES.indexOf(type) + 1)
        .writeByte(FORMAT_VERSION)
        .writeLong(clusterId);
  }

  private static Message decodeHeader(WireReader reader) {
    int typeCode = reader.readByte();
    if (typeCode < 1 || typeCode > TYPES.size()) {
      throw new WireFormatException("messageType=" + typeCode + " is unknown");
    }
    reader.readFormatVersion(FORMAT_VERSION);
    return new Message(TYPES.get(typeCode - 1), reader.readLong(), reader);
  }

  private @Nullable Message addFragment(long source, WireReader reader) {
    Assembly assembly =
        getAssembly(source, reader.readVarint(), reader.readIndex(MAX_FRAGMENT_COUNT));
    List<byte @Nullable []> fragments = assembly.fragments();
    fragments.set(reader.readIndex(fragments.size()), reader.readBytes());
    if (fragments.contains(null)) {
      return null;
    }
    assemblies.remove(assembly);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    fragments.forEach(bytes::writeBytes);
    return decodeHeader(new WireReader(bytes.toByteArray()));
  }

  private Assembly getAssembly(long source, long messageId, int fragmentCount) {
    for (Assembly assembly : assemblies) {
      if (assembly.source() == source && assembly.messageId() == messageId) {
        return assembly;
      }
    }
    if (assemblies.size() == MAX_ASSEMBLY_COUNT) {
      assemblies.removeFirst();
    }
    assemblies.addLast(new Assembly(source, messageId, Arrays.asList(new byte[fragmentCount][])));
    return assemblies.getLast();
  }
}
