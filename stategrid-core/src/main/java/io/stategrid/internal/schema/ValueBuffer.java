package io.stategrid.internal.schema;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DoubleField;
import io.stategrid.EnumField;
import io.stategrid.Field;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Value;
import io.stategrid.internal.jit.OutOfLine;
import io.stategrid.internal.store.RowData;

/** A {@link FieldAccessor} as the application sees it: behind an {@link AccessGuard}. */
public sealed class ValueBuffer<T> extends AccessGuard implements Value<T> permits RowBuffer {
  final FieldAccessor<T> accessor;
  private final RowData data;

  /** Creates a present value whose components are all zero or empty. */
  public ValueBuffer(Schema<T> schema) {
    this(new FieldAccessor<>(schema), false);
  }

  ValueBuffer(FieldAccessor<T> accessor, boolean isBorrowed) {
    super(isBorrowed);
    this.accessor = accessor;
    data = accessor.getData();
  }

  /** Returns the buffer behind {@code value}. Throws if a processor's call has received it. */
  public static <T> ValueBuffer<T> from(Value<T> value) {
    if (value instanceof CallValue) {
      throw CallLoan.createLifetimeError(value instanceof CallRow ? "Row" : "Value");
    }
    return (ValueBuffer<T>) value;
  }

  /** Returns the content, without any guard. */
  public final RowData getData() {
    return data;
  }

  public final Schema<T> getSchema() {
    return accessor.getSchema();
  }

  /** Returns whether a setter, {@code clear} or {@code delete} ran since {@link #resetModified}. */
  public final boolean isModified() {
    return accessor.isModified();
  }

  public final void resetModified() {
    accessor.resetModified();
  }

  /**
   * Returns the length of the encoded components that the schema knows. Any further ones remain
   * from an earlier read or result, and must not be sent. Throws for the row of a refused read.
   */
  public final int getEncodedLength() {
    accessor.requireValid();
    return getData().isPresent()
        ? Math.min(getData().getValueLength(), accessor.findKnownLength())
        : 0;
  }

  /** Returns the length of the components that a value from an older schema lacks. */
  public final int findMissingLength() {
    return getData().isPresent()
        ? Math.max(0, accessor.findKnownLength() - getData().getValueLength())
        : 0;
  }

  /** Returns whether a present value has a component, beyond the schema's, that is not zero. */
  public final boolean hasUnknownContent() {
    for (int offset = accessor.findKnownLength(); offset < data.getValueLength(); offset++) {
      if (data.getValueBytes()[offset] != 0) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the content with an update's result: the first {@code length} {@code bytes}. */
  public final void fill(byte[] bytes, int length) {
    beginFill();
    try {
      getData().setValue(bytes, length);
    } finally {
      endFill(READ_RESULT);
    }
  }

  @Override
  public final long getLong(LongField<T> field) {
    long result = accessor.getLong(field);
    return tryEndOwnerRead() ? result : getSharedLong(field);
  }

  @OutOfLine
  private long getSharedLong(LongField<T> field) {
    long stamp = beginRead();
    long result = accessor.getLong(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final void setLong(LongField<T> field, long value) {
    beginWrite(getPart(field));
    try {
      accessor.setLong(field, value);
    } finally {
      endWrite();
    }
  }

  @Override
  public final int getInt(IntField<T> field) {
    int result = accessor.getInt(field);
    return tryEndOwnerRead() ? result : getSharedInt(field);
  }

  @OutOfLine
  private int getSharedInt(IntField<T> field) {
    long stamp = beginRead();
    int result = accessor.getInt(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final void setInt(IntField<T> field, int value) {
    beginWrite(getPart(field));
    try {
      accessor.setInt(field, value);
    } finally {
      endWrite();
    }
  }

  @Override
  public final double getDouble(DoubleField<T> field) {
    double result = accessor.getDouble(field);
    return tryEndOwnerRead() ? result : getSharedDouble(field);
  }

  @OutOfLine
  private double getSharedDouble(DoubleField<T> field) {
    long stamp = beginRead();
    double result = accessor.getDouble(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final void setDouble(DoubleField<T> field, double value) {
    beginWrite(getPart(field));
    try {
      accessor.setDouble(field, value);
    } finally {
      endWrite();
    }
  }

  @Override
  public final boolean getBoolean(BooleanField<T> field) {
    boolean result = accessor.getBoolean(field);
    return tryEndOwnerRead() ? result : getSharedBoolean(field);
  }

  @OutOfLine
  private boolean getSharedBoolean(BooleanField<T> field) {
    long stamp = beginRead();
    boolean result = accessor.getBoolean(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final void setBoolean(BooleanField<T> field, boolean value) {
    beginWrite(getPart(field));
    try {
      accessor.setBoolean(field, value);
    } finally {
      endWrite();
    }
  }

  @Override
  public final <E extends Enum<E>> E getEnum(EnumField<T, E> field) {
    long stamp = beginRead();
    E result = accessor.getEnum(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final <E extends Enum<E>> void setEnum(EnumField<T, E> field, E value) {
    beginWrite(getPart(field));
    try {
      accessor.setEnum(field, value);
    } finally {
      endWrite();
    }
  }

  @Override
  public final int getLength(BytesField<T> field) {
    long stamp = beginRead();
    int result = accessor.getLength(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final byte[] getBytes(BytesField<T> field) {
    long stamp = beginRead();
    byte[] result = accessor.getBytes(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final int copyBytes(BytesField<T> field, byte[] target, int offset) {
    long stamp = beginRead();
    int result = accessor.copyBytes(field, target, offset);
    endRead(stamp);
    return result;
  }

  @Override
  public final void setBytes(BytesField<T> field, byte[] source, int offset, int length) {
    beginWrite(getPart(field));
    try {
      accessor.setBytes(field, source, offset, length);
    } finally {
      endWrite();
    }
  }

  @Override
  public final String getString(BytesField<T> field) {
    long stamp = beginRead();
    String result = accessor.getString(field);
    endRead(stamp);
    return result;
  }

  @Override
  public final StringBuilder copyString(BytesField<T> field, StringBuilder target) {
    long stamp = beginRead();
    accessor.copyString(field, target);
    endRead(stamp);
    return target;
  }

  @Override
  public final void setString(BytesField<T> field, CharSequence value) {
    beginWrite(getPart(field));
    try {
      accessor.setString(field, value);
    } finally {
      endWrite();
    }
  }

  @Override
  public final T get() {
    long stamp = beginRead();
    T result = accessor.get();
    endRead(stamp);
    return result;
  }

  @Override
  public final void set(T record) {
    beginWrite(CONTENT);
    try {
      accessor.set(record);
    } finally {
      endWrite();
    }
  }

  @Override
  public final void clear() {
    beginWrite(CONTENT);
    try {
      accessor.clear();
    } finally {
      endWrite();
    }
  }

  @Override
  protected String getTypeName() {
    return "Value";
  }

  private static int getPart(Field<?> field) {
    return ((FieldLayout<?, ?>) field).getPart();
  }
}
