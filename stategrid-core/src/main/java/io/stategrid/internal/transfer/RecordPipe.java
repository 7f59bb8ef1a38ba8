package io.stategrid.internal.transfer;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of records from one thread to another, for a transfer whose records the agent
 * must produce or consume. Its buffers are allocated on demand, and reused.
 */
public final class RecordPipe implements RecordSource, RecordSink {
  private static final int SLOT_COUNT = 16;

  private final byte[][] slots = new byte[SLOT_COUNT][0];
  private final int[] lengths = new int[SLOT_COUNT];
  private final UnsafeBuffer firstRecord = new UnsafeBuffer();
  private final long expectedLength;
  private final AtomicLong addedCount = new AtomicLong();
  private final AtomicLong removedCount = new AtomicLong();
  private volatile boolean isComplete;
  private volatile boolean isAborted;
  private volatile boolean isClosed;

  public RecordPipe() {
    this(0);
  }

  /** Creates a source with an estimate of all records' length. */
  public RecordPipe(long expectedLength) {
    this.expectedLength = expectedLength;
  }

  /** Returns whether the next {@link #offerRecord} succeeds. */
  public boolean hasSpace() {
    return addedCount.get() - removedCount.get() < SLOT_COUNT;
  }

  @Override
  public boolean offerRecord(DirectBuffer buffer, int length) {
    if (!hasSpace()) {
      return false;
    }
    int index = (int) (addedCount.get() % SLOT_COUNT);
    if (slots[index].length < length) {
      slots[index] = new byte[Math.min(2 * length, Transfer.MAX_RECORD_LENGTH)];
    }
    buffer.getBytes(0, slots[index], 0, length);
    lengths[index] = length;
    addedCount.incrementAndGet();
    return true;
  }

  @Override
  public void complete() {
    isComplete = true;
  }

  /** Fails the transfer that reads this pipe. */
  public void abort() {
    isAborted = true;
  }

  /** Returns the oldest record, whose capacity is its length, or null. */
  public @Nullable DirectBuffer peekRecord() {
    if (removedCount.get() == addedCount.get()) {
      return null;
    }
    int index = (int) (removedCount.get() % SLOT_COUNT);
    firstRecord.wrap(slots[index], 0, lengths[index]);
    return firstRecord;
  }

  /** Removes the record that {@link #peekRecord} has returned. */
  public void removeRecord() {
    removedCount.incrementAndGet();
  }

  /** Returns whether the last record has been added, and removed. */
  public boolean isDrained() {
    return isComplete && removedCount.get() == addedCount.get();
  }

  @Override
  public int readRecord(MutableDirectBuffer buffer) throws IOException {
    if (isAborted) {
      throw new IOException("the content was replaced or discarded");
    }
    DirectBuffer record = peekRecord();
    if (record == null) {
      return isDrained() ? END : PENDING;
    }
    buffer.putBytes(0, record, 0, record.capacity());
    removeRecord();
    return record.capacity();
  }

  @Override
  public long getExpectedLength() {
    return expectedLength;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Returns whether the transfer has ended, with or without success. */
  public boolean isClosed() {
    return isClosed;
  }
}
