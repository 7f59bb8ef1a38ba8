package io.stategrid.scenario.history;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes one caller's {@linkplain RecordLayout records} into its sink, without allocation. */
final class RecordWriter {
  private static final int MAX_DETAILED_VIOLATIONS = 16;
  private static final EventType[] TYPES = EventType.values();
  private static final ViolationKind[] VIOLATION_KINDS = ViolationKind.values();

  private final HistorySink sink;
  private final MutableDirectBuffer openUpdates;
  private final UnsafeBuffer record = new UnsafeBuffer(ByteBuffer.allocate(RecordLayout.LENGTH));
  private final IntArrayList freeSlots = new IntArrayList();
  private final int[] detailedViolationCounts = new int[VIOLATION_KINDS.length];
  private final long[] unwrittenViolationCounts = new long[VIOLATION_KINDS.length];
  private int usedSlotCount;
  private int nextOrdinal;
  private boolean isFinal;

  RecordWriter(HistorySink sink) {
    this.sink = sink;
    openUpdates = sink.getOpenUpdates();
  }

  /** Marks all later updates and reads as part of the final check. */
  void beginFinalCheck() {
    isFinal = true;
  }

  boolean isFinal() {
    return isFinal;
  }

  /** Stores an update with an unknown outcome in a free slot, and returns the slot. */
  int openUpdate(EventType type, int key, long argument, long executionId, long startNs) {
    if (freeSlots.isEmpty() && usedSlotCount == HistoryRecorder.MAX_OPEN_UPDATES) {
      throw new IllegalStateException("open updates exceed MAX_OPEN_UPDATES=" + usedSlotCount);
    }
    int slot = freeSlots.isEmpty() ? usedSlotCount++ : freeSlots.removeAt(freeSlots.size() - 1);
    beginRecord(EventType.NONE, UpdateStatus.UNKNOWN.ordinal(), key, 0, nextOrdinal++);
    record.putLong(RecordLayout.START, startNs);
    record.putLong(RecordLayout.ARGUMENT, argument);
    record.putLong(RecordLayout.EXECUTION_ID, executionId);
    openUpdates.putBytes(slot * RecordLayout.LENGTH, record, 0, RecordLayout.LENGTH);
    setSlotType(slot, type);
    return slot;
  }

  private EventType getSlotType(int slot) {
    return TYPES[openUpdates.getByte(slot * RecordLayout.LENGTH + RecordLayout.TYPE)];
  }

  int getSlotKey(int slot) {
    return openUpdates.getInt(slot * RecordLayout.LENGTH + RecordLayout.KEY);
  }

  /** Reuses the ordinal, so that retries under back pressure cannot exhaust the ordinals. */
  void cancelUpdate(int slot) {
    freeSlot(slot);
    if (openUpdates.getInt(slot * RecordLayout.LENGTH + RecordLayout.ORDINAL) == nextOrdinal - 1) {
      nextOrdinal--;
    }
  }

  long getSlotChange(int slot) {
    return getSlotType(slot) == EventType.MARK
        ? 0
        : openUpdates.getLong(slot * RecordLayout.LENGTH + RecordLayout.ARGUMENT);
  }

  void freeSlot(int slot) {
    if (getSlotType(slot) == EventType.NONE) {
      throw new IllegalStateException("slot=" + slot + " holds no open update");
    }
    setSlotType(slot, EventType.NONE);
    freeSlots.addInt(slot);
  }

  void completeUpdate(
      int slot,
      UpdateStatus status,
      long endNs,
      int sequence,
      long amount,
      long markPrice,
      long exposure) {
    record.putBytes(0, openUpdates, slot * RecordLayout.LENGTH, RecordLayout.LENGTH);
    record.putByte(RecordLayout.STATUS, (byte) status.ordinal());
    record.putInt(RecordLayout.SEQUENCE, sequence);
    record.putLong(RecordLayout.EXPOSURE, exposure);
    appendObservation(endNs, amount, markPrice);
    freeSlot(slot);
  }

  void writeRead(
      int key,
      int sequence,
      int snapshotSequence,
      long startNs,
      long endNs,
      long amount,
      long markPrice) {
    beginRecord(EventType.READ, UpdateStatus.APPLIED.ordinal(), key, sequence, snapshotSequence);
    record.putLong(RecordLayout.START, startNs);
    appendObservation(endNs, amount, markPrice);
  }

  /** Records a violation: the first few of each kind with details, the others as a count. */
  void writeViolation(ViolationKind kind, int key, int sequence, int expectedSequence, long nowNs) {
    if (detailedViolationCounts[kind.ordinal()] == MAX_DETAILED_VIOLATIONS) {
      unwrittenViolationCounts[kind.ordinal()]++;
      return;
    }
    detailedViolationCounts[kind.ordinal()]++;
    beginRecord(EventType.VIOLATION, kind.ordinal(), key, sequence, expectedSequence);
    appendObservation(nowNs, 0, 0);
  }

  void writeCounts(long readCount) {
    writeCount(EventType.READ_COUNT, 0, readCount);
    for (int i = 0; i < unwrittenViolationCounts.length; i++) {
      writeCount(EventType.VIOLATION_COUNT, i, unwrittenViolationCounts[i]);
      unwrittenViolationCounts[i] = 0;
    }
  }

  void writeSamplingMarker() {
    beginRecord(EventType.SAMPLING, 0, 0, 0, 0);
    sink.append(record);
  }

  void writeSummaries(KeySpace keys, BookSummaries summaries) {
    for (int book = 0; book < keys.getBookCount(); book++) {
      beginRecord(EventType.BOOK_SUMMARY, 0, keys.getExposureKey(book), 0, 0);
      for (int field = 0; field < BookSummaries.FIELD_COUNT; field++) {
        record.putLong(RecordLayout.END + field * Long.BYTES, summaries.getField(book, field));
      }
      sink.append(record);
    }
  }

  private void writeCount(EventType type, int status, long count) {
    if (count > 0) {
      beginRecord(type, status, 0, 0, 0);
      record.putLong(RecordLayout.ARGUMENT, count);
      sink.append(record);
    }
  }

  private void beginRecord(EventType type, int status, int key, int sequence, int ordinal) {
    for (int offset = 0; offset < RecordLayout.LENGTH; offset += Long.BYTES) {
      record.putLong(offset, 0);
    }
    record.putByte(RecordLayout.TYPE, (byte) type.ordinal());
    record.putByte(RecordLayout.STATUS, (byte) status);
    record.putByte(RecordLayout.IS_FINAL, (byte) (isFinal ? 1 : 0));
    record.putInt(RecordLayout.KEY, key);
    record.putInt(RecordLayout.SEQUENCE, sequence);
    record.putInt(RecordLayout.ORDINAL, ordinal);
  }

  private void appendObservation(long endNs, long amount, long markPrice) {
    record.putLong(RecordLayout.END, endNs);
    record.putLong(RecordLayout.AMOUNT, amount);
    record.putLong(RecordLayout.MARK_PRICE, markPrice);
    sink.append(record);
  }

  /** The fences keep this store in program order, which is what a kill at any point observes. */
  private void setSlotType(int slot, EventType type) {
    VarHandle.storeStoreFence();
    openUpdates.putByte(slot * RecordLayout.LENGTH + RecordLayout.TYPE, (byte) type.ordinal());
    VarHandle.storeStoreFence();
  }
}
