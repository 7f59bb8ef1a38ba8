package io.stategrid.internal.schema;

import io.stategrid.Schema;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The components of a record, without its Java classes. Two layouts are compatible if they differ
 * only by appended components and appended enum constants.
 */
public record RecordLayout(List<ComponentLayout> components) {
  /** Copies the list. */
  public RecordLayout {
    components = List.copyOf(components);
  }

  public static RecordLayout of(Schema<?> schema) {
    return ((RecordSchema<?>) schema).getLayout();
  }

  /** Returns the shortest layout that includes both, or null if they are incompatible. */
  public @Nullable RecordLayout merge(RecordLayout other) {
    List<ComponentLayout> merged =
        new ArrayList<>(
            components.size() >= other.components.size() ? components : other.components);
    for (int index = 0; index < Math.min(components.size(), other.components.size()); index++) {
      ComponentLayout component = components.get(index).merge(other.components.get(index));
      if (component == null) {
        return null;
      }
      merged.set(index, component);
    }
    return new RecordLayout(merged);
  }

  /** Returns whether this layout equals {@code other}, or results from appending to it. */
  public boolean includes(RecordLayout other) {
    return equals(merge(other));
  }

  /** Returns how many whole components the value of {@code length} bytes at {@code offset} has. */
  public int countComponents(DirectBuffer buffer, int offset, int length) {
    int count = 0;
    for (int end = offset; count < components.size(); count++) {
      end = skipComponent(count, buffer, end, offset + length);
      if (end > offset + length) {
        break;
      }
    }
    return count;
  }

  /** Returns the offset after {@code count} components of {@code value}, which may be shorter. */
  public int skipComponents(DirectBuffer value, int length, int count) {
    int end = 0;
    for (int index = 0; index < count; index++) {
      end = skipComponent(index, value, end, length);
    }
    return end;
  }

  /** Returns the layout in the notation of a Java record header. */
  @Override
  public String toString() {
    return components.stream().map(Object::toString).collect(Collectors.joining(", ", "(", ")"));
  }

  private int skipComponent(int index, DirectBuffer buffer, int offset, int limit) {
    FieldKind kind = components.get(index).kind();
    int end = offset + kind.getWidth();
    return kind.isVariableLength() && end <= limit
        ? end + Short.toUnsignedInt(buffer.getShort(offset, ByteOrder.LITTLE_ENDIAN))
        : end;
  }
}
