package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The manifest of a control message that exceeds one transport message. A fragment is named by the
 * checksum of its content, and fragments are counted from the start of the message's longest value.
 * Retries therefore complete each other, and an unchanged catalog is not sent again.
 *
 * @param head the bytes before the first fragment, which begin with the message's type
 */
@SuppressWarnings("ArrayRecordComponent") // Neither record is compared.
record FragmentedMessage(byte[] head, int fragmentLength, List<Long> checksums) {
  /** A part of one or more messages. */
  record Fragment(long checksum, byte[] bytes) {
    static Fragment create(byte[] bytes) {
      CRC32C high = new CRC32C();
      CRC32 low = new CRC32();
      high.update(bytes);
      low.update(bytes);
      return new Fragment(high.getValue() << Integer.SIZE | low.getValue(), bytes);
    }
  }

  static final int FRAGMENT_LENGTH = 32 << 10;
  static final int MAX_FRAGMENT_COUNT = 512;

  /** Short fragments of this count hold the longest catalog, with all members and partitions. */
  static final int MAX_SHORT_FRAGMENT_COUNT = 2048;

  /** Returns the fragments of the bytes from {@code offset} on. */
  static List<Fragment> splitBytes(byte[] bytes, int offset, int endOffset, int fragmentLength) {
    List<Fragment> fragments = new ArrayList<>();
    for (int start = offset; start < endOffset; start += fragmentLength) {
      fragments.add(
          Fragment.create(
              Arrays.copyOfRange(bytes, start, Math.min(endOffset, start + fragmentLength))));
    }
    return fragments;
  }

  void write(WireWriter writer) {
    writer.writeBytes(head).writeVarint(fragmentLength).writeList(checksums, writer::writeLong);
  }

  static FragmentedMessage read(WireReader reader) {
    FragmentedMessage message =
        new FragmentedMessage(
            reader.readBytes(),
            reader.readIndex(FRAGMENT_LENGTH + 1),
            reader.readList(reader::readLong));
    int maxCount =
        message.fragmentLength < FRAGMENT_LENGTH ? MAX_SHORT_FRAGMENT_COUNT : MAX_FRAGMENT_COUNT;
    if (message.head.length == 0 || message.checksums.size() > maxCount) {
      throw new WireFormatException(
          "headLength=%d or fragmentCount=%d is out of range"
              .formatted(message.head.length, message.checksums.size()));
    }
    return message;
  }
}
