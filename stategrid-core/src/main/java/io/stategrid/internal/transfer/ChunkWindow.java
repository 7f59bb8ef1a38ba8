package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MessageWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/**
 * The chunks of a snapshot that its follower has not acknowledged. The window grows by one with
 * each acknowledged chunk and halves at a timeout. After a timeout it grows by one for each round
 * trip, so a narrow link is not flooded again.
 */
final class ChunkWindow {
  /** The chunks that are in transit to one member must fit its socket buffer. */
  static final int MAX_CHUNK_COUNT = 64;

  /** A saved message. Reused, because a collection of discarded chunks would pause the primary. */
  private static final class Chunk {
    final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
    int length;
    long asOfIndex;
  }

  private final List<Chunk> chunks = new ArrayList<>();
  private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();
  private int firstChunkIndex;
  private double capacity = 2;
  private boolean hasTimedOut;

  /** Returns the index of the next new chunk. */
  int getNextChunkIndex() {
    return firstChunkIndex + chunks.size();
  }

  /** Returns how many new chunks may be sent. */
  int getFreeCount() {
    return (int) capacity - chunks.size();
  }

  /** Returns the last log index that no unacknowledged chunk is older than. */
  long getEntryLimit() {
    return chunks.isEmpty() ? Long.MAX_VALUE : chunks.getFirst().asOfIndex;
  }

  /** Frees the chunks below {@code nextChunkIndex}, and grows to at most {@code maxCapacity}. */
  void acknowledgeChunks(int nextChunkIndex, int maxCapacity) {
    for (; firstChunkIndex < nextChunkIndex && !chunks.isEmpty(); firstChunkIndex++) {
      freeChunks.add(chunks.removeFirst());
      capacity += hasTimedOut ? 1 / capacity : 1;
    }
    capacity = Math.min(capacity, Math.clamp(maxCapacity, 1, MAX_CHUNK_COUNT));
  }

  /** Shrinks the window, and returns how many of the oldest chunks to send again. */
  int onTimeout() {
    hasTimedOut = true;
    capacity = Math.max(1, capacity / 2);
    return Math.min((int) capacity, chunks.size());
  }

  /** Saves the message in {@code writer} as the next chunk. */
  void addChunk(MessageWriter writer, long asOfIndex) {
    Chunk chunk = freeChunks.isEmpty() ? new Chunk() : freeChunks.removeLast();
    chunk.length = writer.getPosition();
    chunk.asOfIndex = asOfIndex;
    chunk.message.putBytes(0, writer.getBuffer(), 0, chunk.length);
    chunks.add(chunk);
  }

  /** Puts the unacknowledged chunk at {@code position}, from 0 on, into {@code writer}. */
  MessageWriter restoreChunk(int position, MessageWriter writer) {
    Chunk chunk = chunks.get(position);
    return writer.restore(chunk.message, 0, chunk.length);
  }
}
