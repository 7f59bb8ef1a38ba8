package io.stategrid.scenario.history;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The part of a history that is not yet in its file, in a shared mapping that outlives a killed
 * process. One thread appends and another drains. The file never outlives a run, so the history
 * file's version covers it.
 *
 * <pre>
 *   0 appended record count i64 | 8 open update capacity i32
 * 128 drained record count i64
 * 256 open updates, then the circular buffer of records
 * </pre>
 */
final class HistoryRing {
  private static final int APPENDED_COUNT = 0;
  private static final int SLOT_COUNT = 8;
  private static final int DRAINED_COUNT = 128;
  private static final int HEADER_LENGTH = 256;

  private final UnsafeBuffer header;
  private final UnsafeBuffer openUpdates;
  private final UnsafeBuffer records;
  private final ByteBuffer drainView;
  private final int capacity;
  private int appendOffset;

  private HistoryRing(ByteBuffer mapping) {
    header = new UnsafeBuffer(mapping, 0, HEADER_LENGTH);
    int tableLength = header.getInt(SLOT_COUNT) * RecordLayout.LENGTH;
    openUpdates = new UnsafeBuffer(mapping, HEADER_LENGTH, tableLength);
    int recordsOffset = HEADER_LENGTH + tableLength;
    drainView = mapping.slice(recordsOffset, mapping.capacity() - recordsOffset);
    records = new UnsafeBuffer(drainView);
    capacity = records.capacity() / RecordLayout.LENGTH;
  }

  /** Creates a ring and touches its pages, so that appending causes no page fault. */
  static HistoryRing create(Path file, int slotCount, int capacity) throws IOException {
    long length = HEADER_LENGTH + (long) (slotCount + capacity) * RecordLayout.LENGTH;
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE)) {
      // A full file system fails this write with an exception, but a mapped store with SIGBUS.
      writeFully(channel, ByteBuffer.wrap(new byte[Math.toIntExact(length)]), 0);
      ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, length);
      UnsafeBuffer buffer = new UnsafeBuffer(mapping);
      buffer.setMemory(0, buffer.capacity(), (byte) 0);
      buffer.putInt(SLOT_COUNT, slotCount);
      return new HistoryRing(mapping);
    }
  }

  /** Opens the ring of a process that has ended, for {@link #finish}. */
  static HistoryRing open(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return new HistoryRing(channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size()));
    }
  }

  MutableDirectBuffer getOpenUpdates() {
    return openUpdates;
  }

  /** Returns false if the ring is full. */
  boolean tryAppend(DirectBuffer record) {
    long count = header.getLong(APPENDED_COUNT);
    // One record stays intact for finish(), even if the process is killed during this append.
    if (count == header.getLongAcquire(DRAINED_COUNT) + capacity - 1) {
      return false;
    }
    records.putBytes(appendOffset, record, 0, RecordLayout.LENGTH);
    // A branch would first be taken in the middle of a run, and deoptimize the load loop.
    appendOffset = (appendOffset + RecordLayout.LENGTH) % records.capacity();
    header.putLongRelease(APPENDED_COUNT, count + 1);
    return true;
  }

  /** Copies the appended records to their offsets in the history file; safe to repeat. */
  void drain(FileChannel file) throws IOException {
    long appendedCount = header.getLongAcquire(APPENDED_COUNT);
    long drainedCount = header.getLong(DRAINED_COUNT);
    while (drainedCount < appendedCount) {
      int index = (int) (drainedCount % capacity);
      int count = (int) Math.min(appendedCount - drainedCount, capacity - index);
      writeFully(
          file,
          drainView.slice(index * RecordLayout.LENGTH, count * RecordLayout.LENGTH),
          getFileOffset(drainedCount));
      drainedCount += count;
      header.putLongRelease(DRAINED_COUNT, drainedCount);
    }
  }

  /** Completes the history file after the last append; safe to repeat. */
  void finish(FileChannel file) throws IOException {
    drain(file);
    long count = header.getLong(APPENDED_COUNT);
    // A kill between appending a completion and freeing its slot leaves the update in both.
    int completedOrdinal = HistoryTail.NO_ORDINAL;
    if (count > 0) {
      int offset = (int) ((count - 1) % capacity) * RecordLayout.LENGTH;
      if (EventType.values()[records.getByte(offset + RecordLayout.TYPE)].isUpdate()) {
        completedOrdinal = records.getInt(offset + RecordLayout.ORDINAL);
      }
    }
    writeFully(
        file,
        ByteBuffer.wrap(HistoryTail.encode(openUpdates, completedOrdinal)),
        getFileOffset(count));
  }

  static void writeFully(FileChannel file, ByteBuffer bytes, long fileOffset) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, fileOffset + bytes.position());
    }
  }

  private static long getFileOffset(long recordIndex) {
    return HistoryFiles.HEADER_LENGTH + recordIndex * RecordLayout.LENGTH;
  }
}
