package io.stategrid.scenario.history;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** The records of one caller, which is one update session in one start of one process. */
public final class History {
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final EventType[] TYPES = EventType.values();
  private static final UpdateStatus[] STATUSES = UpdateStatus.values();
  private static final ViolationKind[] VIOLATION_KINDS = ViolationKind.values();

  private final String name;
  private final MemorySegment records;
  private final ClockMapping clock;

  History(String name, MemorySegment records) {
    this(name, records, ClockMapping.IDENTITY);
  }

  /** Creates a history whose calls are mapped to another clock, and widened by the error. */
  History(String name, MemorySegment records, ClockMapping clock) {
    this.name = name;
    this.records = records;
    this.clock = clock;
  }

  public String getName() {
    return name;
  }

  /** Returns false if submitted updates may be missing, as after a power loss. */
  public boolean isComplete() {
    return getRecordCount() > 0 && getType(getRecordCount() - 1) == EventType.END;
  }

  /** Returns whether only a sample of the updates was recorded. */
  public boolean isSampled() {
    return getRecordCount() > 0 && getType(0) == EventType.SAMPLING;
  }

  int getRecordCount() {
    return Math.toIntExact(records.byteSize() / RecordLayout.LENGTH);
  }

  MemorySegment getRecord(int index) {
    return records.asSlice((long) index * RecordLayout.LENGTH, RecordLayout.LENGTH);
  }

  EventType getType(int index) {
    return getConstant(TYPES, index, RecordLayout.TYPE);
  }

  ViolationKind getViolationKind(int index) {
    return getConstant(VIOLATION_KINDS, index, RecordLayout.STATUS);
  }

  int getInt(int index, int fieldOffset) {
    return records.get(INT, (long) index * RecordLayout.LENGTH + fieldOffset);
  }

  long getLong(int index, int fieldOffset) {
    return records.get(LONG, (long) index * RecordLayout.LENGTH + fieldOffset);
  }

  Event decodeEvent(int index, int callerIndex) {
    return new Event(
        this,
        index,
        callerIndex,
        getType(index),
        getConstant(STATUSES, index, RecordLayout.STATUS),
        getByte(index, RecordLayout.IS_FINAL) != 0,
        getInt(index, RecordLayout.KEY),
        getInt(index, RecordLayout.SEQUENCE),
        getInt(index, RecordLayout.ORDINAL),
        clock.getEarliestNs(getLong(index, RecordLayout.START)),
        clock.getLatestNs(getLong(index, RecordLayout.END)),
        getLong(index, RecordLayout.ARGUMENT),
        getLong(index, RecordLayout.EXECUTION_ID),
        getLong(index, RecordLayout.AMOUNT),
        getLong(index, RecordLayout.MARK_PRICE),
        getLong(index, RecordLayout.EXPOSURE));
  }

  private int getByte(int index, int fieldOffset) {
    return Byte.toUnsignedInt(
        records.get(ValueLayout.JAVA_BYTE, (long) index * RecordLayout.LENGTH + fieldOffset));
  }

  private <E> E getConstant(E[] constants, int index, int fieldOffset) {
    int code = getByte(index, fieldOffset);
    if (code >= constants.length) {
      throw new IllegalArgumentException(
          "history of %s is corrupt: record %d has code %d at offset %d"
              .formatted(name, index, code, fieldOffset));
    }
    return constants[code];
  }
}
