package io.stategrid.internal.schema;

import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.internal.store.RowData;
import org.jspecify.annotations.Nullable;

/**
 * A buffer between a record and its bytes, for one call of the API that takes or returns records.
 * Its schema caches it for the thread that created it, and no other thread ever uses it, so it
 * needs no guard and no atomic operation. A thread-local value would keep the grid's class loader.
 */
public final class RecordBuffer<T> {
  static final int CACHE_LENGTH = 64;

  /**
   * The collector packs the buffers of different threads into the same cache lines. A replacement
   * ends that false sharing, because it lies in the thread's own allocation buffer.
   */
  private static final int MAX_USE_COUNT = 1024;

  private static final long NO_THREAD = 0;

  private final ValueBuffer<T> value;
  private final FieldAccessor<T> accessor;

  /** The creator's id while the buffer is idle. A record's constructor may call the grid. */
  private long idleThreadId;

  private int useCount;

  private RecordBuffer(ValueBuffer<T> value) {
    this.value = value;
    accessor = value.accessor;
  }

  /** Returns a buffer for the current thread alone. {@link #release} lets it be used again. */
  public static <T> RecordBuffer<T> acquire(Schema<T> schema) {
    RecordBuffer<T> buffer = takeCachedBuffer(schema);
    return buffer != null ? buffer : addToCache(new ValueBuffer<>(schema));
  }

  /** Returns such a buffer that has a {@linkplain #getRow row} of {@code table}. */
  public static <T> RecordBuffer<T> acquire(Table<T> table) {
    RecordBuffer<T> buffer = takeCachedBuffer(table.getSchema());
    // Each table has a schema object of its own, so any row in that cache belongs to the table.
    return buffer != null && buffer.value instanceof RowBuffer
        ? buffer
        : addToCache(new RowBuffer<>(table));
  }

  public RowBuffer<T> getRow() {
    return (RowBuffer<T>) value;
  }

  public ValueBuffer<T> getValue() {
    return value;
  }

  public RowData getData() {
    return accessor.getData();
  }

  /** Replaces the content with {@code record}, and returns it. */
  public ValueBuffer<T> encodeRecord(T record) {
    getData().setAbsent(); // Drops the unknown trailing bytes of a decoded value.
    accessor.set(record);
    return value;
  }

  public T decodeRecord() {
    return accessor.get();
  }

  public void release() {
    idleThreadId = ++useCount < MAX_USE_COUNT ? AccessGuard.getThreadId() : NO_THREAD;
  }

  private static <T> @Nullable RecordBuffer<T> takeCachedBuffer(Schema<T> schema) {
    RecordBuffer<T> buffer = ((RecordSchema<T>) schema).getBuffers()[getCacheIndex()];
    if (buffer == null || buffer.idleThreadId != AccessGuard.getThreadId()) {
      return null;
    }
    buffer.idleThreadId = NO_THREAD;
    return buffer;
  }

  private static <T> RecordBuffer<T> addToCache(ValueBuffer<T> value) {
    RecordBuffer<T> buffer = new RecordBuffer<>(value);
    ((RecordSchema<T>) value.getSchema()).getBuffers()[getCacheIndex()] = buffer;
    return buffer;
  }

  private static int getCacheIndex() {
    return (int) AccessGuard.getThreadId() & (CACHE_LENGTH - 1);
  }
}
