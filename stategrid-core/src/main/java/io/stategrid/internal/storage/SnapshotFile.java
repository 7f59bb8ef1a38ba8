package io.stategrid.internal.storage;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Identifies the file of one snapshot. The file names no node and no log position, so another
 * member can verify and load it as it is.
 *
 * <pre>
 * frame:       checksum i32 | length i32 | payload
 * first frame: format version i32 | partition id i32 | index at which the snapshot starts i64
 * then:        one frame for each chunk, and an empty frame
 * </pre>
 *
 * A checksum is the CRC-32C of the lengths and payloads of all frames up to its own.
 *
 * @param id unique in the directory, and higher for a later snapshot
 * @param length the length of the file, or 0 while it is being written
 * @param checksum the checksum of its last frame
 */
record SnapshotFile(int partitionId, long id, long length, int checksum) {
  static final int FORMAT_VERSION = 1;
  static final int FRAME_HEADER_LENGTH = 2 * Integer.BYTES;
  static final int FIRST_PAYLOAD_LENGTH = 2 * Integer.BYTES + Long.BYTES;

  private static final int ID_DIGIT_COUNT = 16;
  private static final Pattern NAME_PATTERN = Pattern.compile("snapshot-[0-9]+-[0-7][0-9a-f]{15}");

  /** Returns the id in a snapshot's file name, or -1 for any other name. */
  static long parseId(String name) {
    return NAME_PATTERN.matcher(name).matches()
        ? HexFormat.fromHexDigitsToLong(name, name.length() - ID_DIGIT_COUNT, name.length())
        : -1;
  }

  String getName() {
    return "snapshot-" + partitionId + "-" + HexFormat.of().toHexDigits(id);
  }
}
