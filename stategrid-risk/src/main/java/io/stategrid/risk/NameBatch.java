package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Names to register in one update, so that a file's many new instruments need few. */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
record NameBatch(byte[] entries) {
  /**
   * The result.
   *
   * @param ids one long for each name; 0 if it is registered with other terms
   */
  @SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
  record Ids(byte[] ids) {}

  /** Each name is stored twice and is a key, so this keeps an update well within its length. */
  private static final int MAX_LENGTH = 4096;

  private static final int MAX_ENTRY_LENGTH = 512;

  static List<NameBatch> encodeEntries(List<NameEntry> entries) {
    List<NameBatch> batches = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(new byte[MAX_LENGTH]);
    for (int index = 0; index < entries.size(); index++) {
      NameEntry entry = entries.get(index);
      buffer.putLong(entry.id());
      putText(buffer, entry.kind().name());
      putText(buffer, entry.name());
      putText(buffer, entry.currency());
      buffer
          .putLong(entry.multiplier())
          .put((byte) entry.priceDecimalPlaces())
          .put((byte) entry.quantityDecimalPlaces());
      if (buffer.remaining() < MAX_ENTRY_LENGTH || index == entries.size() - 1) {
        byte[] bytes = new byte[buffer.position()];
        buffer.get(0, bytes).clear();
        batches.add(new NameBatch(bytes));
      }
    }
    return batches;
  }

  List<NameEntry> decodeEntries() {
    List<NameEntry> decoded = new ArrayList<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(entries); buffer.hasRemaining(); ) {
      decoded.add(
          new NameEntry(
              buffer.getLong(),
              NameKind.valueOf(getText(buffer)),
              getText(buffer),
              getText(buffer),
              buffer.getLong(),
              buffer.get(),
              buffer.get()));
    }
    return decoded;
  }

  private static void putText(ByteBuffer buffer, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    buffer.putShort((short) bytes.length).put(bytes);
  }

  private static String getText(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.getShort()];
    buffer.get(bytes);
    return new String(bytes, UTF_8);
  }
}
