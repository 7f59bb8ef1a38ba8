package io.stategrid;

import io.stategrid.internal.schema.RecordSchema;

/**
 * The binary layout of a record type. Immutable and thread-safe.
 *
 * <p>Components may be {@code long}, {@code int}, {@code short}, {@code byte}, {@code double},
 * {@code float}, {@code boolean}, enums, {@code String} and {@code byte[]}, and are never null.
 * They are stored in declaration order, without names. Missing trailing components read as zero or
 * empty, and unknown trailing bytes are preserved, so a component (or an enum constant) can be
 * appended during a rolling deploy. The cluster refuses a member that has inserted, removed,
 * renamed, reordered, retyped or {@linkplain DecimalPlaces rescaled} one.
 *
 * <p>The {@code get...Field} methods throw {@link IllegalArgumentException} if the record has no
 * component with that name and type.
 */
public interface Schema<T> {
  /**
   * Derives the schema of {@code recordType}.
   *
   * @throws IllegalArgumentException if a component has an unsupported type
   */
  static <T extends Record> Schema<T> of(Class<T> recordType) {
    return new RecordSchema<>(recordType);
  }

  Class<T> getRecordType();

  LongField<T> getLongField(String name);

  IntField<T> getIntField(String name);

  DoubleField<T> getDoubleField(String name);

  BooleanField<T> getBooleanField(String name);

  BytesField<T> getBytesField(String name);

  <E extends Enum<E>> EnumField<T, E> getEnumField(String name, Class<E> enumType);

  /** Allocates a reusable value whose components are all zero or empty. */
  Value<T> newValue();
}
