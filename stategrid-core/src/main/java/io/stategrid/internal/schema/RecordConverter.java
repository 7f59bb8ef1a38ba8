package io.stategrid.internal.schema;

import io.stategrid.Schema;
import io.stategrid.internal.store.RowData;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a record and its bytes, in a buffer that threads borrow from the schema. A
 * thread-local buffer would keep the grid's class loader, and would not help a virtual thread.
 */
public final class RecordConverter<T> {
  static final int STRIPE_COUNT = 16;

  private final AtomicBoolean isAcquired = new AtomicBoolean(true);
  private final FieldAccessor<T> accessor;

  private RecordConverter(Schema<T> schema) {
    accessor = new FieldAccessor<>(schema);
  }

  /** Returns a converter for the current thread alone. {@link #release} must follow. */
  public static <T> RecordConverter<T> acquire(Schema<T> schema) {
    AtomicReferenceArray<@Nullable RecordConverter<T>> converters =
        ((RecordSchema<T>) schema).getConverters();
    int index = (int) Thread.currentThread().threadId() & (STRIPE_COUNT - 1);
    RecordConverter<T> converter = converters.getAcquire(index);
    if (converter == null || converter.isAcquired.getAndSet(true)) {
      converter = new RecordConverter<>(schema);
      converters.setRelease(index, converter);
    }
    return converter;
  }

  /** Returns the bytes of {@code record}, which are valid until the next call. */
  public RowData encode(T record) {
    accessor.getData().setValueLength(0); // Drops the unknown trailing bytes of a decoded value.
    accessor.set(record);
    return accessor.getData();
  }

  /** Returns the record in the first {@code length} {@code bytes}. */
  public T decode(byte[] bytes, int length) {
    accessor.getData().setValue(bytes, length);
    return accessor.get();
  }

  public void release() {
    isAcquired.setRelease(false);
  }
}
