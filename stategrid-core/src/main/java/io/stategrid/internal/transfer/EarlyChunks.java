package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MessageReader;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The chunk messages that overtook an earlier one. */
final class EarlyChunks {
  private final Map<Integer, byte[]> messages = new HashMap<>();

  /** Keeps a copy of a message, unless too many are waiting; a retry brings it again. */
  void add(int chunkIndex, DirectBuffer buffer, int offset, int length) {
    if (messages.size() < ChunkWindow.MAX_CHUNK_COUNT) {
      byte[] message = new byte[length];
      buffer.getBytes(offset, message);
      messages.put(chunkIndex, message);
    }
  }

  /** Removes a message and returns a reader of it, or null. */
  @Nullable MessageReader remove(int chunkIndex) {
    byte[] message = messages.remove(chunkIndex);
    return message == null
        ? null
        : new MessageReader(0).wrap(new UnsafeBuffer(message), 0, message.length);
  }

  void clear() {
    messages.clear();
  }
}
