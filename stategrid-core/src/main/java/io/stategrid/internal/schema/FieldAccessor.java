package io.stategrid.internal.schema;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DoubleField;
import io.stategrid.EnumField;
import io.stategrid.Field;
import io.stategrid.GridException;
import io.stategrid.IntField;
import io.stategrid.Limits;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.internal.store.RowData;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Typed access to the value bytes of a {@link RowData}, laid out by a {@link RecordSchema}.
 *
 * <p>Any bytes are acceptable: a component that the value does not contain reads as zero or empty,
 * as does every component while the data is not {@linkplain RowData#isPresent present}.
 */
final class FieldAccessor<T> {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, LITTLE_ENDIAN);
  private static final int PREFIX_LENGTH = Short.BYTES;
  private static final byte[] NO_BYTES = {};

  private final RowData data = new RowData();
  private final RecordSchema<T> schema;
  private final AtomicReference<@Nullable Utf8Codec> idleDecoder = new AtomicReference<>();
  private @Nullable Utf8Codec utf8Codec;

  /** The value before the last {@link #set}, which restores it if a component is refused. */
  private byte[] previousBytes = NO_BYTES;

  private boolean modified;

  /** Creates a present value whose components are all zero or empty. */
  FieldAccessor(Schema<T> schema) {
    this.schema = (RecordSchema<T>) schema;
    data.setPresent(true);
  }

  Schema<T> getSchema() {
    return schema;
  }

  RowData getData() {
    return data;
  }

  /** Returns whether a setter, {@code clear} or {@code delete} ran since {@link #resetModified}. */
  boolean isModified() {
    return modified;
  }

  void resetModified() {
    modified = false;
  }

  long getLong(LongField<T> field) {
    int offset = findOffset(field);
    return hasBytes(offset, Long.BYTES) ? (long) LONGS.get(data.getValueBytes(), offset) : 0;
  }

  void setLong(LongField<T> field, long value) {
    int offset = prepareWrite(field, Long.BYTES);
    LONGS.set(data.getValueBytes(), offset, value);
  }

  int getInt(IntField<T> field) {
    return (int) readNumber(field);
  }

  void setInt(IntField<T> field, int value) {
    FieldKind kind = getLayout(field).kind();
    if ((kind == FieldKind.SHORT && value != (short) value)
        || (kind == FieldKind.BYTE && value != (byte) value)) {
      throw new IllegalArgumentException(
          field.getName() + "=" + value + " is outside the range of type " + kind);
    }
    writeNumber(field, value);
  }

  double getDouble(DoubleField<T> field) {
    long bits = readNumber(field);
    return getLayout(field).kind() == FieldKind.FLOAT
        ? Float.intBitsToFloat((int) bits)
        : Double.longBitsToDouble(bits);
  }

  void setDouble(DoubleField<T> field, double value) {
    writeNumber(
        field,
        getLayout(field).kind() == FieldKind.FLOAT
            ? Float.floatToRawIntBits((float) value)
            : Double.doubleToRawLongBits(value));
  }

  boolean getBoolean(BooleanField<T> field) {
    return readByte(field) != 0;
  }

  void setBoolean(BooleanField<T> field, boolean value) {
    writeByte(field, value ? 1 : 0);
  }

  <E extends Enum<E>> E getEnum(EnumField<T, E> field) {
    List<E> constants = ((FieldLayout<T, E>) field).enumConstants();
    int ordinal = Byte.toUnsignedInt(readByte(field));
    if (ordinal >= constants.size()) {
      throw new GridException(
          field.getName() + " has ordinal=" + ordinal + ", but the constants are " + constants);
    }
    return constants.get(ordinal);
  }

  <E extends Enum<E>> void setEnum(EnumField<T, E> field, E value) {
    writeByte(field, value.ordinal());
  }

  int getLength(BytesField<T> field) {
    return readContentLength(findOffset(field));
  }

  byte[] getBytes(BytesField<T> field) {
    byte[] bytes = new byte[getLength(field)];
    copyBytes(field, bytes, 0);
    return bytes;
  }

  int copyBytes(BytesField<T> field, byte[] target, int offset) {
    int length = getLength(field);
    System.arraycopy(data.getValueBytes(), findContentOffset(field), target, offset, length);
    return length;
  }

  /** Sets the component to all of {@code source}. */
  void setBytes(BytesField<T> field, byte[] source) {
    setBytes(field, source, 0, source.length);
  }

  void setBytes(BytesField<T> field, byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    int contentOffset = resizeContent(field, length);
    System.arraycopy(source, offset, data.getValueBytes(), contentOffset, length);
  }

  String getString(BytesField<T> field) {
    return new String(
        data.getValueBytes(), findContentOffset(field), getLength(field), StandardCharsets.UTF_8);
  }

  /** Several threads may call this at once; each takes the idle decoder or creates another. */
  void copyString(BytesField<T> field, StringBuilder target) {
    target.setLength(0);
    Utf8Codec decoder = Objects.requireNonNullElseGet(idleDecoder.getAndSet(null), Utf8Codec::new);
    decoder.decode(data.getValueBytes(), findContentOffset(field), getLength(field), target);
    idleDecoder.setRelease(decoder);
  }

  void setString(BytesField<T> field, CharSequence value) {
    Utf8Codec codec = getUtf8Codec();
    int length = codec.encode(field.getName(), value, Limits.MAX_VALUE_LENGTH);
    setBytes(field, codec.getBytes(), 0, length);
  }

  T get() {
    return schema.getCodec().decode(this);
  }

  void set(T record) {
    Objects.requireNonNull(record, "record must not be null");
    int previousLength = getValueLength();
    boolean wasPresent = data.isPresent();
    boolean wasInvalid = data.isInvalid();
    boolean wasModified = modified;
    if (previousBytes.length < previousLength) {
      previousBytes = new byte[data.getValueBytes().length];
    }
    System.arraycopy(data.getValueBytes(), 0, previousBytes, 0, previousLength);
    try {
      replaceComponents(record);
    } catch (RuntimeException exception) {
      data.setValue(previousBytes, previousLength);
      data.setPresent(wasPresent);
      modified = wasModified;
      if (wasInvalid) {
        data.invalidate();
      }
      throw exception;
    }
  }

  private void replaceComponents(T record) {
    if (getValueLength() > schema.getEmptyLength()) {
      // Old content must not count towards the length limit while components are replaced.
      List<FieldLayout<T, ?>> fields = schema.getFields();
      for (int index = 0; index < fields.size(); index++) {
        if (fields.get(index).kind().isVariableLength()) {
          resizeContent(fields.get(index), 0);
        }
      }
    } else if (getValueLength() < schema.getEmptyLength() || data.isInvalid()) {
      clear();
    }
    data.setPresent(true);
    modified = true;
    schema.getCodec().encode(record, this);
  }

  void clear() {
    data.setValueLength(schema.getEmptyLength());
    Arrays.fill(data.getValueBytes(), 0, schema.getEmptyLength(), (byte) 0);
    data.setPresent(true);
    modified = true;
  }

  void markAbsent() {
    data.setAbsent();
    modified = true;
  }

  /** Keeps a refused read from passing for an absent row, whose components read as zero. */
  void requireValid() {
    if (data.isInvalid()) {
      throw new IllegalStateException(
          "the row has no content: its last read returned STALE or UNAVAILABLE");
    }
  }

  Utf8Codec getUtf8Codec() {
    if (utf8Codec == null) {
      utf8Codec = new Utf8Codec();
    }
    return utf8Codec;
  }

  private static FieldLayout<?, ?> getLayout(Field<?> field) {
    return (FieldLayout<?, ?>) field;
  }

  private int getValueLength() {
    return data.isPresent() ? data.getValueLength() : 0;
  }

  private boolean hasBytes(int offset, int length) {
    if (offset + length <= data.getValueLength() && data.isPresent()) {
      return true;
    }
    requireValid();
    return false;
  }

  private int findOffset(Field<?> field) {
    FieldLayout<?, ?> layout = getLayout(field);
    FieldLayout<?, ?> predecessor = layout.predecessor();
    return predecessor == null ? layout.offset() : findEnd(predecessor) + layout.offset();
  }

  /** Returns the length of the value with exactly the schema's components. */
  int findKnownLength() {
    if (schema.getFields().isEmpty()) {
      return 0;
    }
    FieldLayout<T, ?> last = schema.getFields().getLast();
    return last.kind().isVariableLength()
        ? findEnd(last)
        : findOffset(last) + last.kind().getWidth();
  }

  private int findEnd(FieldLayout<?, ?> variableField) {
    int offset = findOffset(variableField);
    return offset + PREFIX_LENGTH + readContentLength(offset);
  }

  /** Returns the offset after the length prefix, or 0 if the value ends before it. */
  private int findContentOffset(Field<?> field) {
    int offset = findOffset(field);
    return hasBytes(offset, PREFIX_LENGTH) ? offset + PREFIX_LENGTH : 0;
  }

  /** Reads the length prefix at {@code offset}, limited to the bytes that follow it. */
  private int readContentLength(int offset) {
    if (!hasBytes(offset, PREFIX_LENGTH)) {
      return 0;
    }
    int length = Short.toUnsignedInt((short) SHORTS.get(data.getValueBytes(), offset));
    return Math.min(length, data.getValueLength() - offset - PREFIX_LENGTH);
  }

  private byte readByte(Field<?> field) {
    int offset = findOffset(field);
    return hasBytes(offset, Byte.BYTES) ? data.getValueBytes()[offset] : 0;
  }

  private void writeByte(Field<?> field, int value) {
    int offset = prepareWrite(field, Byte.BYTES);
    data.getValueBytes()[offset] = (byte) value;
  }

  private long readNumber(Field<?> field) {
    int width = getLayout(field).kind().getWidth();
    int offset = findOffset(field);
    if (!hasBytes(offset, width)) {
      return 0;
    }
    byte[] bytes = data.getValueBytes();
    return switch (width) {
      case Long.BYTES -> (long) LONGS.get(bytes, offset);
      case Integer.BYTES -> (int) INTS.get(bytes, offset);
      case Short.BYTES -> (short) SHORTS.get(bytes, offset);
      default -> bytes[offset];
    };
  }

  private void writeNumber(Field<?> field, long value) {
    int width = getLayout(field).kind().getWidth();
    int offset = prepareWrite(field, width);
    byte[] bytes = data.getValueBytes();
    switch (width) {
      case Long.BYTES -> LONGS.set(bytes, offset, value);
      case Integer.BYTES -> INTS.set(bytes, offset, (int) value);
      case Short.BYTES -> SHORTS.set(bytes, offset, (short) value);
      default -> bytes[offset] = (byte) value;
    }
  }

  /** Makes the value contain the first {@code width} bytes of {@code field}; returns its offset. */
  private int prepareWrite(Field<?> field, int width) {
    int offset = findOffset(field);
    if (!hasBytes(offset, width)) {
      appendMissingFields();
    }
    modified = true;
    return offset;
  }

  /** Extends a short or absent value to all components, without changing what any reads as. */
  private void appendMissingFields() {
    int oldLength = getValueLength();
    if (oldLength == 0) {
      clear();
      return;
    }
    int end = 0;
    int validLength = 0;
    List<FieldLayout<T, ?>> fields = schema.getFields();
    for (int index = 0; index < fields.size(); index++) {
      FieldKind kind = fields.get(index).kind();
      int offset = end;
      end += kind.getWidth();
      if (end <= oldLength) {
        if (kind.isVariableLength()) {
          int contentLength = readContentLength(offset);
          SHORTS.set(data.getValueBytes(), offset, (short) contentLength);
          end += contentLength;
        }
        validLength = end;
      }
    }
    data.setValueLength(checkLength(end));
    Arrays.fill(data.getValueBytes(), validLength, end, (byte) 0);
  }

  /** Moves the bytes after {@code field} to fit {@code length}; returns the content's offset. */
  private int resizeContent(Field<?> field, int length) {
    int offset = findOffset(field);
    int contentOffset = offset + PREFIX_LENGTH;
    int oldEnd = contentOffset + readContentLength(offset);
    int oldLength = hasBytes(offset, PREFIX_LENGTH) ? data.getValueLength() : findKnownLength();
    int tailLength = oldLength - oldEnd;
    int newLength = checkLength((long) contentOffset + length + tailLength);
    prepareWrite(field, PREFIX_LENGTH);
    data.setValueLength(newLength);
    byte[] bytes = data.getValueBytes();
    System.arraycopy(bytes, oldEnd, bytes, contentOffset + length, tailLength);
    SHORTS.set(bytes, offset, (short) length);
    return contentOffset;
  }

  private int checkLength(long length) {
    if (length > Limits.MAX_VALUE_LENGTH) {
      throw new IllegalArgumentException(
          "value length=%d of %s exceeds the limit of %d bytes"
              .formatted(length, schema.getRecordType().getSimpleName(), Limits.MAX_VALUE_LENGTH));
    }
    return (int) length;
  }
}
