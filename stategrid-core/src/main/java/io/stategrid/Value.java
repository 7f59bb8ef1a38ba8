package io.stategrid;

/**
 * A reusable, encoded instance of record {@code T}. One thread at a time may use it, except that
 * several may read or submit one that none changes.
 *
 * <p>It detects a call that overlaps a change, and a thread that goes on after another has
 * overwritten its unused key, component or read result. It then throws an {@link
 * IllegalStateException} from every call. One that the grid passes to a handler or a processor
 * throws after that call, and on any other thread.
 *
 * <p>Only {@link #get}, {@link #getString} and {@link #getBytes} allocate, apart from the growth of
 * the buffer to the longest value that it has held. A setter throws {@link
 * IllegalArgumentException} if the value would exceed {@link Limits#MAX_VALUE_LENGTH}. A setter
 * that throws changes nothing.
 */
public interface Value<T> {
  long getLong(LongField<T> field);

  void setLong(LongField<T> field, long value);

  int getInt(IntField<T> field);

  /** Sets the component. {@code value} must be in the range of the component's type. */
  void setInt(IntField<T> field, int value);

  double getDouble(DoubleField<T> field);

  /** Sets the component. {@code value} is rounded if the component is a {@code float}. */
  void setDouble(DoubleField<T> field, double value);

  boolean getBoolean(BooleanField<T> field);

  void setBoolean(BooleanField<T> field, boolean value);

  /** Returns the component. Throws {@link GridException} if this process lacks the constant. */
  <E extends Enum<E>> E getEnum(EnumField<T, E> field);

  <E extends Enum<E>> void setEnum(EnumField<T, E> field, E value);

  /** Returns the length of the component in bytes (UTF-8 for a string). */
  int getLength(BytesField<T> field);

  /** Returns a copy of the component's bytes. */
  byte[] getBytes(BytesField<T> field);

  /** Copies the component to {@code target} at {@code offset}, and returns its length. */
  int copyBytes(BytesField<T> field, byte[] target, int offset);

  void setBytes(BytesField<T> field, byte[] source, int offset, int length);

  /** Returns the component, decoded as UTF-8. */
  String getString(BytesField<T> field);

  /** Replaces the content of {@code target} with the component, and returns {@code target}. */
  StringBuilder copyString(BytesField<T> field, StringBuilder target);

  void setString(BytesField<T> field, CharSequence value);

  /** Decodes the value into a new record. */
  T get();

  /** Sets every component. */
  void set(T record);

  /** Sets every component to zero or empty, and drops unknown trailing bytes. */
  void clear();
}
