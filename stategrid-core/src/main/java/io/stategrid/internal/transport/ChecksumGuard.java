package io.stategrid.internal.transport;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Detects corruption with CRC32C, in a cluster that has no secret. */
final class ChecksumGuard implements SectionGuard {
  private final long localMemberId;
  private final CRC32C checksum = new CRC32C();
  private final byte[] identityBytes = new byte[2 * Long.BYTES];
  private final UnsafeBuffer identity = new UnsafeBuffer(identityBytes);
  private final UnsafeBuffer sealed = new UnsafeBuffer(identityBytes);

  ChecksumGuard(long localMemberId) {
    this.localMemberId = localMemberId;
  }

  @Override
  public byte getPacketKind() {
    return PacketFormat.KIND_CHECKSUMMED;
  }

  @Override
  public int getTagLength() {
    return Integer.BYTES;
  }

  @Override
  public void seal(Section section, long sequence, byte[] bytes, int offset, int limit) {
    sealed.wrap(bytes);
    sealed.putInt(limit, computeTag(section, localMemberId, sequence, sealed, offset, limit));
  }

  @Override
  public @Nullable DirectBuffer open(
      Section section, long source, long sequence, DirectBuffer packet, int offset, int limit) {
    int tagOffset = limit - Integer.BYTES;
    int expectedTag = computeTag(section, source, sequence, packet, offset, tagOffset);
    return packet.getInt(tagOffset) == expectedTag ? packet : null;
  }

  @Override
  public boolean acceptSequence(long source, long sequence) {
    return true;
  }

  private int computeTag(
      Section section, long source, long sequence, DirectBuffer buffer, int offset, int limit) {
    identity.putLong(0, source);
    identity.putLong(Long.BYTES, sequence);
    checksum.reset();
    checksum.update(section.code);
    checksum.update(identityBytes, 0, identityBytes.length);
    byte[] bytes = buffer.byteArray();
    if (bytes != null) {
      checksum.update(bytes, offset, limit - offset);
    } else {
      ByteBuffer byteBuffer = buffer.byteBuffer();
      checksum.update(byteBuffer.limit(limit).position(offset));
      byteBuffer.clear();
    }
    return (int) checksum.getValue();
  }
}
