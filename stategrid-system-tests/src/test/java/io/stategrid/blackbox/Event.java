package io.stategrid.blackbox;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * One operation in a {@link History}. Its recorder changes it in place, and sets {@code END_NS}
 * last, so an event of a killed process is either complete or pending.
 *
 * @param id the process id in the high half, and the index in its history in the low half
 */
record Event(long id, MemorySegment segment, long offset) {
  static final int SIZE = 11 * Long.BYTES;

  /** The kinds of operation. */
  enum Type {
    UNWRITTEN,
    /** An append to {@code KEY}, whose result is its {@code COUNT}. */
    UPDATE,
    /**
     * Consecutive reads with one answer. {@code END_NS} is the first read's, and {@code START_NS}
     * the last one's, because those bounds are the strictest.
     */
    READ,
    /** A listener's snapshot row or change. */
    NOTIFICATION,
    /** The final log of {@code KEY} has {@code OPERATION_ID} at index {@code COUNT}. */
    LOG_ROW,
    /** A check in book {@code KEY}. An accepted order works until {@code SETTLE_NS}. */
    ORDER,
    /** Scope {@code KEY} must refuse orders from {@code END_NS} until {@code SETTLE_NS}. */
    HALT,
    /** The final {@code QUANTITY} of an instrument, and its book's {@code HELD_AMOUNT}. */
    POSITION,
    /** The member ended by itself. */
    FAILURE
  }

  /** The answer to an update or an order. */
  enum Status {
    PENDING,
    APPLIED,
    REJECTED,
    NOT_APPLIED,
    UNKNOWN
  }

  /** The API call of an operation. */
  enum Method {
    BLOCKING,
    SESSION,
    SINGLE_ROW,
    MULTI_ROW,
    BATCH,
    HANDLE,
    ASYNC,
    SCAN,
    RESTORE,
    SNAPSHOT,
    CHANGE,
    ALLOWANCE
  }

  /** Fields of different event types share a slot. */
  enum Field {
    TYPE(0),
    METHOD(1),
    KEY(2),
    START_NS(3),
    END_NS(4),
    STATUS(5),
    HASH(5),
    COUNT(6),
    QUANTITY(6),
    VERSION(7),
    MIRROR_COUNT(7),
    INSTRUMENT(7),
    PARTITION_ID(8),
    WINDOW_INDEX(8),
    SETTLE_NS(8),
    OPERATION_ID(9),
    IS_FILLED(9),
    HELD_AMOUNT(9),
    READ_COUNT(10),
    IS_SETTLED(10);

    private final long offset;

    Field(long slot) {
      offset = slot * Long.BYTES;
    }
  }

  private static final Type[] TYPES = Type.values();
  private static final Status[] STATUSES = Status.values();
  private static final Method[] METHODS = Method.values();

  long get(Field field) {
    return segment.get(JAVA_LONG, offset + field.offset);
  }

  Event set(Field field, long value) {
    VarHandle.storeStoreFence();
    segment.set(JAVA_LONG, offset + field.offset, value);
    return this;
  }

  @SuppressWarnings("EnumOrdinal") // The build that writes a history also reads it.
  Event set(Field field, Enum<?> value) {
    return set(field, value.ordinal());
  }

  long getProcessId() {
    return id >>> 32;
  }

  Type getType() {
    return TYPES[(int) get(Field.TYPE)];
  }

  Status getStatus() {
    return isComplete() ? STATUSES[(int) get(Field.STATUS)] : Status.PENDING;
  }

  Method getMethod() {
    return METHODS[(int) get(Field.METHOD)];
  }

  boolean isComplete() {
    return get(Field.END_NS) != 0;
  }

  @Override
  public String toString() {
    return "%s/%s id=%d processId=%d slots=%s"
        .formatted(
            getType(),
            getMethod(),
            id,
            getProcessId(),
            Arrays.toString(segment.asSlice(offset, SIZE).toArray(JAVA_LONG)));
  }
}
