package io.stategrid.internal.transport;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends to processes that are known by address only.
 *
 * <p>With a secret, a packet must name its target's member id, or it could be replayed to another
 * or a restarted process. The target answers a packet that does not with one that supplies the id,
 * and the last message to that address is then repeated. A longer message, with or without a
 * secret, and one to a restarted process, are lost, and their retry succeeds. The answer repeats
 * the packet's address id, because a target with a wildcard socket may answer from another IP
 * address.
 */
final class AddressSender {
  private static final int MAX_ADDRESS_COUNT = 4096;
  private static final int MAX_REPEATED_LENGTH = 8192;

  private static final class Target {
    final InetSocketAddress address;
    final long addressId;
    long memberId;

    /** The last message, if it named no member id and so will be refused. */
    byte @Nullable [] refusedMessage;

    Target(InetSocketAddress address, long addressId) {
      this.address = address;
      this.addressId = addressId;
    }
  }

  private final Map<InetSocketAddress, Target> targetsByAddress = new HashMap<>();
  private final Long2ObjectHashMap<Target> targetsByAddressId = new Long2ObjectHashMap<>();
  private final FrameBuffer frames = new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH);
  private final long localMemberId;
  private final boolean isTargetIdRequired;
  private final PacketWriter writer;
  private long lastAddressId;

  AddressSender(TransportContext context, PacketWriter writer) {
    this.localMemberId = context.memberId();
    this.isTargetIdRequired = context.guard().getPacketKind() == PacketFormat.KIND_ENCRYPTED;
    this.writer = writer;
  }

  /** Returns whether the local process may accept a packet with this target. */
  boolean isLocalTarget(long targetMemberId) {
    return targetMemberId == localMemberId || (targetMemberId == 0 && !isTargetIdRequired);
  }

  void recordMemberId(InetSocketAddress address, long memberId) {
    if (memberId != 0) {
      getTarget(address).memberId = memberId;
    }
  }

  /** Records that {@code memberId} has answered a packet that was sent with {@code addressId}. */
  void recordIdentity(long addressId, long memberId) {
    Target target = targetsByAddressId.get(addressId);
    if (target != null) {
      target.memberId = memberId;
      byte[] message = target.refusedMessage;
      if (message != null) {
        sendMessage(target.address, new UnsafeBuffer(message), 0, message.length);
      }
    }
  }

  void sendMessage(InetSocketAddress address, DirectBuffer buffer, int offset, int length) {
    frames.add(FrameBuffer.DIRECT, localMemberId, 0, buffer, offset, length);
    Target target = getTarget(address);
    target.refusedMessage = null;
    if (isTargetIdRequired && target.memberId == 0 && length <= MAX_REPEATED_LENGTH) {
      target.refusedMessage = new byte[length];
      buffer.getBytes(offset, target.refusedMessage);
    }
    writer.sendToAddress(address, target.addressId, target.memberId, isTargetIdRequired, frames);
  }

  private Target getTarget(InetSocketAddress address) {
    Target target = targetsByAddress.get(address);
    if (target == null) {
      if (targetsByAddress.size() >= MAX_ADDRESS_COUNT) {
        targetsByAddress.clear();
        targetsByAddressId.clear();
      }
      target = new Target(address, ++lastAddressId);
      targetsByAddress.put(address, target);
      targetsByAddressId.put(target.addressId, target);
    }
    return target;
  }
}
