package io.stategrid.internal.cluster;

import static io.stategrid.internal.protocol.MessageType.FIRST_DATA_PLANE_TYPE;

import io.stategrid.internal.cluster.FragmentedMessage.Fragment;
import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Frames control messages, and splits and reassembles those that exceed one transport message.
 *
 * <p>Messages go by address, so they depend on no relay. Those of the consensus also take the route
 * to their member, which has a detour around a cut link.
 *
 * <pre>
 * message:  type u8 | formatVersion u8 | clusterId i64 (0 = none known) | body
 * MANIFEST: a {@link FragmentedMessage}
 * FRAGMENT: length varint | bytes
 * FRAGMENT_REQUEST: checksum i64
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
    CATALOG_REPLY,
    MANIFEST,
    FRAGMENT_REQUEST,
    CLUSTER_CHECK,
    CLUSTER_REPORT,
    CLUSTER_VERDICT
  }

  /** A complete message; {@code body} is positioned after the header. */
  record Message(MessageType type, long clusterId, WireReader body) {}

  /** A message that may be sent many times: itself, or its manifest and its fragments. */
  record EncodedMessage(DirectBuffer frame, List<Fragment> fragments) {}

  /** The longest value that a message can carry. */
  static final int MAX_VALUE_LENGTH =
      (FragmentedMessage.MAX_FRAGMENT_COUNT - 2) * FragmentedMessage.FRAGMENT_LENGTH;

  private static final int FORMAT_VERSION = 12;
  private static final List<MessageType> TYPES = List.of(MessageType.values());
  private static final int MAX_FRAME_LENGTH = Transport.MAX_MESSAGE_LENGTH - 100;

  /** A message with more fragments than this is sent only as its receiver requests them. */
  private static final int MAX_UNREQUESTED_FRAGMENT_COUNT = 4;

  /** With all headers, such a fragment fits into an MTU of 1,280 bytes. */
  private static final int SHORT_FRAGMENT_LENGTH = 1_000;

  private final Transport transport;
  private final FragmentStore store = new FragmentStore();
  private final WireWriter writer = new WireWriter();
  private final WireReader reusedReader = new WireReader(new byte[0]);
  private Map<InetSocketAddress, Member> membersByAddress = Map.of();
  private long clusterId;

  ControlChannel(Transport transport) {
    this.transport = transport;
  }

  long getClusterId() {
    return clusterId;
  }

  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  /** Sets the members to which consensus messages are also routed. */
  void setMembers(List<Member> members) {
    membersByAddress =
        members.stream()
            .collect(
                Collectors.toMap(
                    Member::address,
                    member -> member,
                    (first, second) -> first.isRunning() ? first : second));
  }

  void send(InetSocketAddress address, MessageType type, Consumer<WireWriter> body) {
    body.accept(startMessage(type));
    Member receiver = type == MessageType.CONSENSUS ? membersByAddress.get(address) : null;
    if (writer.getLength() <= MAX_FRAME_LENGTH) {
      transport.sendToAddress(address, writer.getBuffer(), 0, writer.getLength());
      if (receiver != null) {
        transport.send(receiver.memberId(), writer.getBuffer(), 0, writer.getLength());
      }
    } else {
      EncodedMessage message = finishMessage();
      send(address, message);
      if (receiver != null) {
        transport.send(receiver.memberId(), message.frame(), 0, message.frame().capacity());
      }
    }
  }

  void send(InetSocketAddress address, EncodedMessage message) {
    store.storeFragments(message.fragments());
    if (message.fragments().size() <= MAX_UNREQUESTED_FRAGMENT_COUNT) {
      message.fragments().forEach(fragment -> sendFragment(address, fragment.bytes()));
    }
    transport.sendToAddress(address, message.frame(), 0, message.frame().capacity());
  }

  /**
   * Sends a message in fragments that fit any MTU, unless it has too many. That takes many round
   * trips. A long manifest is split in turn.
   */
  void sendInShortPackets(InetSocketAddress address, MessageType type, Consumer<WireWriter> body) {
    body.accept(startMessage(type));
    if (writer.getLength() > FragmentedMessage.MAX_SHORT_FRAGMENT_COUNT * SHORT_FRAGMENT_LENGTH) {
      return;
    }
    EncodedMessage message =
        writer.getLength() <= SHORT_FRAGMENT_LENGTH
            ? finishMessage()
            : splitMessage(SHORT_FRAGMENT_LENGTH);
    if (writer.getLength() > SHORT_FRAGMENT_LENGTH) {
      store.storeFragments(message.fragments());
      message = splitMessage(SHORT_FRAGMENT_LENGTH);
    }
    send(address, message);
  }

  /** Returns whether the link to the member at {@code address} has lost its last long packets. */
  boolean isLinkFaulty(InetSocketAddress address) {
    Member receiver = membersByAddress.get(address);
    return receiver != null
        && transport.getLinkQuality().faultyHostIds().contains(receiver.hostInstanceId());
  }

  /** Calls {@link #sendInShortPackets} for a message that exceeds one short packet. */
  void repeatInShortPackets(
      InetSocketAddress address, MessageType type, Consumer<WireWriter> body) {
    body.accept(startMessage(type));
    if (writer.getLength() > SHORT_FRAGMENT_LENGTH) {
      sendInShortPackets(address, type, body);
    }
  }

  /** Sends all fragments at once, because each member's requests would cost more. */
  void broadcast(EncodedMessage message) {
    store.storeFragments(message.fragments());
    for (Fragment fragment : message.fragments()) {
      startMessage(MessageType.FRAGMENT).writeBytes(fragment.bytes());
      transport.broadcast(writer.getBuffer(), 0, writer.getLength());
    }
    transport.broadcast(message.frame(), 0, message.frame().capacity());
  }

  EncodedMessage encode(MessageType type, Consumer<WireWriter> body) {
    body.accept(startMessage(type));
    return finishMessage();
  }

  /**
   * Returns the message that these bytes complete, or null if there is none. Its body is valid
   * until the next call.
   */
  @Nullable Message decode(long source, DirectBuffer buffer, int offset, int length) {
    Message message = decodeHeader(reusedReader.reset(buffer, offset, length));
    WireReader body = message.body();
    byte[] bytes = null;
    switch (message.type()) {
      case MANIFEST -> bytes = onManifest(source, body);
      case FRAGMENT ->
          bytes =
              store.onFragment(source, Fragment.create(body.readBytes()), createRequester(source));
      case FRAGMENT_REQUEST -> onFragmentRequest(source, body.readLong());
      default -> {
        return message;
      }
    }
    if (bytes != null && bytes[0] == getTypeCode(MessageType.MANIFEST)) {
      bytes = onManifest(source, decodeHeader(new WireReader(bytes)).body());
    }
    return bytes == null ? null : decodeHeader(new WireReader(bytes));
  }

  private byte @Nullable [] onManifest(long source, WireReader body) {
    FragmentedMessage manifest = FragmentedMessage.read(body);
    boolean isBroadcast =
        transport.getSourceAddress() == null
            && manifest.head()[0] != getTypeCode(MessageType.CONSENSUS);
    return store.onManifest(source, manifest, isBroadcast ? _ -> {} : createRequester(source));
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
        .writeByte(getTypeCode(type))
        .writeByte(FORMAT_VERSION)
        .writeLong(clusterId);
  }

  private static int getTypeCode(MessageType type) {
    return TYPES.indexOf(type) + 1;
  }

  private static Message decodeHeader(WireReader reader) {
    int typeCode = reader.readByte();
    if (typeCode < 1 || typeCode > TYPES.size()) {
      throw new WireFormatException("messageType=" + typeCode + " is unknown");
    }
    reader.readFormatVersion(FORMAT_VERSION);
    return new Message(TYPES.get(typeCode - 1), reader.readLong(), reader);
  }

  private EncodedMessage finishMessage() {
    if (writer.getLength() <= MAX_FRAME_LENGTH) {
      return new EncodedMessage(new UnsafeBuffer(writer.toByteArray()), List.of());
    }
    return splitMessage(FragmentedMessage.FRAGMENT_LENGTH);
  }

  private EncodedMessage splitMessage(int fragmentLength) {
    byte[] bytes = writer.getBuffer().byteArray();
    int headLength = Math.clamp(writer.getLongestValueOffset(), 1, fragmentLength / 2);
    List<Fragment> fragments =
        FragmentedMessage.splitBytes(bytes, headLength, writer.getLength(), fragmentLength);
    new FragmentedMessage(
            Arrays.copyOf(bytes, headLength),
            fragmentLength,
            fragments.stream().map(Fragment::checksum).toList())
        .write(startMessage(MessageType.MANIFEST));
    return new EncodedMessage(new UnsafeBuffer(writer.toByteArray()), fragments);
  }

  private LongConsumer createRequester(long source) {
    return checksum ->
        sendReply(source, MessageType.FRAGMENT_REQUEST, body -> body.writeLong(checksum));
  }

  private void onFragmentRequest(long source, long checksum) {
    byte[] bytes = store.findFragment(checksum);
    if (bytes != null) {
      sendReply(source, MessageType.FRAGMENT, body -> body.writeBytes(bytes));
    }
  }

  /** Answers the message being handled as it came: by address, or over the route. */
  private void sendReply(long source, MessageType type, Consumer<WireWriter> body) {
    InetSocketAddress address = transport.getSourceAddress();
    if (address != null) {
      send(address, type, body);
    } else {
      body.accept(startMessage(type));
      transport.send(source, writer.getBuffer(), 0, writer.getLength());
    }
  }

  private void sendFragment(InetSocketAddress address, byte[] bytes) {
    send(address, MessageType.FRAGMENT, body -> body.writeBytes(bytes));
  }
}
