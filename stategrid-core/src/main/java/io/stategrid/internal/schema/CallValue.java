package io.stategrid.internal.schema;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DoubleField;
import io.stategrid.EnumField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Value;
import org.jspecify.annotations.Nullable;

/** The arguments or the result, as one call of a processor sees them. See {@link CallLoan}. */
public sealed class CallValue<T> implements Value<T> permits CallRow {
  private @Nullable CallLoan<T> loan;

  CallValue(CallLoan<T> loan) {
    this.loan = loan;
  }

  /** Makes every later use throw. */
  public final void revoke() {
    loan = null;
  }

  @Override
  public final long getLong(LongField<T> field) {
    return getAccessor().getLong(field);
  }

  @Override
  public final void setLong(LongField<T> field, long value) {
    getAccessor().setLong(field, value);
  }

  @Override
  public final int getInt(IntField<T> field) {
    return getAccessor().getInt(field);
  }

  @Override
  public final void setInt(IntField<T> field, int value) {
    getAccessor().setInt(field, value);
  }

  @Override
  public final double getDouble(DoubleField<T> field) {
    return getAccessor().getDouble(field);
  }

  @Override
  public final void setDouble(DoubleField<T> field, double value) {
    getAccessor().setDouble(field, value);
  }

  @Override
  public final boolean getBoolean(BooleanField<T> field) {
    return getAccessor().getBoolean(field);
  }

  @Override
  public final void setBoolean(BooleanField<T> field, boolean value) {
    getAccessor().setBoolean(field, value);
  }

  @Override
  public final <E extends Enum<E>> E getEnum(EnumField<T, E> field) {
    return getAccessor().getEnum(field);
  }

  @Override
  public final <E extends Enum<E>> void setEnum(EnumField<T, E> field, E value) {
    getAccessor().setEnum(field, value);
  }

  @Override
  public final int getLength(BytesField<T> field) {
    return getAccessor().getLength(field);
  }

  @Override
  public final byte[] getBytes(BytesField<T> field) {
    return getAccessor().getBytes(field);
  }

  @Override
  public final int copyBytes(BytesField<T> field, byte[] target, int offset) {
    return getAccessor().copyBytes(field, target, offset);
  }

  @Override
  public final void setBytes(BytesField<T> field, byte[] source, int offset, int length) {
    getAccessor().setBytes(field, source, offset, length);
  }

  @Override
  public final String getString(BytesField<T> field) {
    return getAccessor().getString(field);
  }

  @Override
  public final StringBuilder copyString(BytesField<T> field, StringBuilder target) {
    getAccessor().copyString(field, target);
    return target;
  }

  @Override
  public final void setString(BytesField<T> field, CharSequence value) {
    getAccessor().setString(field, value);
  }

  @Override
  public final T get() {
    return getAccessor().get();
  }

  @Override
  public final void set(T record) {
    getAccessor().set(record);
  }

  @Override
  public final void clear() {
    getAccessor().clear();
  }

  final CallLoan<T> getLoan() {
    CallLoan<T> current = loan;
    if (current == null || !current.isLentToCurrentThread()) {
      throw CallLoan.createLifetimeError(this instanceof CallRow ? "Row" : "Value");
    }
    return current;
  }

  final FieldAccessor<T> getAccessor() {
    return getLoan().accessor;
  }
}
