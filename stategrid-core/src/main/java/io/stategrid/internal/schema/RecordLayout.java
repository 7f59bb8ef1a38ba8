package io.stategrid.internal.schema;

import io.stategrid.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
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

  /** Returns the layout in the notation of a Java record header. */
  @Override
  public String toString() {
    return components.stream().map(Object::toString).collect(Collectors.joining(", ", "(", ")"));
  }
}
