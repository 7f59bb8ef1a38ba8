package io.stategrid.internal.schema;

import java.lang.reflect.RecordComponent;

/** The supported component types. A position is a code in the catalog, so only append here. */
public enum FieldKind {
  LONG(long.class, Long.BYTES, "Long"),
  INT(int.class, Integer.BYTES, "Int"),
  SHORT(short.class, Short.BYTES, "Int"),
  BYTE(byte.class, Byte.BYTES, "Int"),
  DOUBLE(double.class, Double.BYTES, "Double"),
  FLOAT(float.class, Float.BYTES, "Double"),
  BOOLEAN(boolean.class, Byte.BYTES, "Boolean"),
  ENUM(Enum.class, Byte.BYTES, "Enum"),
  STRING(String.class, Short.BYTES, "String"),
  BYTES(byte[].class, Short.BYTES, "Bytes");

  private static final int MAX_ENUM_CONSTANT_COUNT = 256;

  private final Class<?> javaType;
  private final int width;
  private final String accessorSuffix;

  FieldKind(Class<?> javaType, int width, String accessorSuffix) {
    this.javaType = javaType;
    this.width = width;
    this.accessorSuffix = accessorSuffix;
  }

  static FieldKind of(RecordComponent component) {
    Class<?> type = component.getType();
    if (!type.isEnum() || type.getEnumConstants().length <= MAX_ENUM_CONSTANT_COUNT) {
      for (FieldKind kind : values()) {
        if (type.isEnum() ? kind == ENUM : kind != ENUM && kind.javaType == type) {
          return kind;
        }
      }
    }
    throw new IllegalArgumentException(
        "component %s.%s has unsupported type=%s; supported are long, int, short, byte, double, float, boolean, String, byte[] and enums of at most %d constants"
            .formatted(
                component.getDeclaringRecord().getSimpleName(),
                component.getName(),
                component.getGenericType().getTypeName(),
                MAX_ENUM_CONSTANT_COUNT));
  }

  /** Returns the encoded length; for a variable-length kind, that of its length prefix. */
  int getWidth() {
    return width;
  }

  /** Returns the suffix of the {@link ValueBuffer} getter and setter for this kind. */
  String getAccessorSuffix() {
    return accessorSuffix;
  }

  String getTypeName() {
    return javaType.getSimpleName();
  }

  boolean isInteger() {
    return this == LONG || this == INT || this == SHORT || this == BYTE;
  }

  public boolean isVariableLength() {
    return this == STRING || this == BYTES;
  }
}
