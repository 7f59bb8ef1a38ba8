package io.stategrid.internal.schema;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DoubleField;
import io.stategrid.EnumField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Value;
import io.stategrid.internal.config.JvmOptions;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lays out the components of a record. The encoding is versioned by the frames and files that
 * contain it.
 *
 * <pre>
 * value     = component* unknownBytes     (declaration order, little endian, no alignment)
 * component = i64 | i32 | i16 | i8 | f64 | f32
 *           | u8                          (boolean, or enum ordinal)
 *           | length:u16 byte[length]     (byte[], or String in UTF-8)
 * </pre>
 */
public final class RecordSchema<T> implements Schema<T> {
  private final Class<T> recordType;
  private final RecordComponent[] components;
  private final List<FieldLayout<T, ?>> fields = new ArrayList<>();
  private final RecordLayout layout;
  private final long fingerprint;
  private final int emptyLength;
  private final RecordCodec<T> codec;

  @SuppressWarnings("unchecked") // Java creates no generic array.
  private final @Nullable RecordBuffer<T>[] buffers =
      (RecordBuffer<T>[]) new RecordBuffer<?>[RecordBuffer.CACHE_LENGTH];

  public RecordSchema(Class<T> recordType) {
    JvmOptions.checkExports();
    if (!recordType.isRecord()) {
      throw new IllegalArgumentException("type=" + recordType.getName() + " must be a record");
    }
    this.recordType = recordType;
    components = recordType.getRecordComponents();
    layout = new RecordLayout(Arrays.stream(components).map(ComponentLayout::of).toList());
    fingerprint = Fingerprints.computeForLayout(layout);
    FieldLayout<T, ?> predecessor = null;
    int offset = 0;
    for (RecordComponent component : components) {
      FieldKind kind = FieldKind.of(component);
      List<?> constants =
          kind == FieldKind.ENUM ? List.of(component.getType().getEnumConstants()) : List.of();
      FieldLayout<T, ?> field =
          new FieldLayout<>(
              component.getName(), kind, fields.size(), predecessor, offset, constants);
      fields.add(field);
      offset += kind.getWidth();
      if (kind.isVariableLength()) {
        predecessor = field;
        offset = 0;
      }
    }
    emptyLength = fields.stream().mapToInt(field -> field.kind().getWidth()).sum();
    codec = new RecordCodec<>(recordType, fields);
  }

  @Override
  public Class<T> getRecordType() {
    return recordType;
  }

  @Override
  public LongField<T> getLongField(String name) {
    return findField(name, long.class);
  }

  @Override
  public IntField<T> getIntField(String name) {
    return findField(name, int.class, short.class, byte.class);
  }

  @Override
  public DoubleField<T> getDoubleField(String name) {
    return findField(name, double.class, float.class);
  }

  @Override
  public BooleanField<T> getBooleanField(String name) {
    return findField(name, boolean.class);
  }

  @Override
  public BytesField<T> getBytesField(String name) {
    return findField(name, String.class, byte[].class);
  }

  @Override
  @SuppressWarnings("unchecked") // findField checks that the component has type E.
  public <E extends Enum<E>> EnumField<T, E> getEnumField(String name, Class<E> enumType) {
    return (EnumField<T, E>) findField(name, enumType);
  }

  @Override
  public Value<T> newValue() {
    return new ValueBuffer<>(this);
  }

  RecordLayout getLayout() {
    return layout;
  }

  long getFingerprint() {
    return fingerprint;
  }

  List<FieldLayout<T, ?>> getFields() {
    return fields;
  }

  /** Returns the length of a value whose variable-length components are all empty. */
  int getEmptyLength() {
    return emptyLength;
  }

  RecordCodec<T> getCodec() {
    return codec;
  }

  @Nullable RecordBuffer<T>[] getBuffers() {
    return buffers;
  }

  private FieldLayout<T, ?> findField(String name, Class<?>... expectedTypes) {
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      if (component.getName().equals(name)
          && List.of(expectedTypes).contains(component.getType())) {
        return fields.get(index);
      }
    }
    throw new IllegalArgumentException(
        "record %s has no component with name=%s and a type in %s; its components are %s"
            .formatted(
                recordType.getSimpleName(),
                name,
                Arrays.stream(expectedTypes).map(Class::getSimpleName).toList(),
                Arrays.toString(components)));
  }
}
