package io.stategrid.internal.transport;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Sends to processes that are known by address only.
 *
 * <p>With a secret, a packet must name its target's member id, or it could be replayed to another
 * or a restarted process. The target answers a packet that does not with one that supplies the id,
 * so the first message to an address is lost and its retry succeeds. The answer repeats the
 * packet's address id, because a target with a wildcard socket may answer from another IP address.
 */
final class AddressSender {
  private static final int MAX_ADDRESS_COUNT = 4096;

  private static final class Target {
    final long addressId;
    long memberId;

    Target(long addressId) {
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
    if (isTargetIdRequired && memberId != 0) {
      getTarget(address).memberId = memberId;
    }
  }

  /** Records that {@code memberId} has answered a packet that was sent with {@code addressId}. */
  void recordIdentity(long addressId, long memberId) {
    Target target = targetsByAddressId.get(addressId);
    if (target != null) {
      target.memberId = memberId;
    }
  }

  void sendMessage(InetSocketAddress address, DirectBuffer buffer, int offset, int length) {
    frames.add(FrameBuffer.DIRECT, localMemberId, 0, buffer, offset, length);
    Target target = getTarget(address);
    writer.sendToAddress(address, target.addressId, target.memberId, frames);
  }

  private Target getTarget(InetSocketAddress address) {
    Target target = targetsByAddress.get(address);
    if (target == null) {
      if (targetsByAddress.size() >= MAX_ADDRESS_COUNT) {
        targetsByAddress.clear();
        targetsByAddressId.clear();
      }
      target = new Target(++lastAddressId);
      targetsByAddress.put(address, target);
      targetsByAddressId.put(target.addressId, target);
    }
    return target;
  }
}
