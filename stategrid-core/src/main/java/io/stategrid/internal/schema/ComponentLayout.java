package io.stategrid.internal.schema;

import io.stategrid.DecimalPlaces;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines the meaning of one component's bytes.
 *
 * @param decimalPlaces the value of its {@link DecimalPlaces}, or 0
 * @param constants the names of an enum's constants by ordinal; empty for other kinds
 */
public record ComponentLayout(
    String name, FieldKind kind, int decimalPlaces, List<String> constants) {
  private static final int MAX_DECIMAL_PLACES = 18;

  /** Copies the list. */
  public ComponentLayout {
    constants = List.copyOf(constants);
  }

  static ComponentLayout of(RecordComponent component) {
    FieldKind kind = FieldKind.of(component);
    DecimalPlaces scale = component.getAnnotation(DecimalPlaces.class);
    if (scale != null
        && (!kind.isInteger() || scale.value() < 0 || scale.value() > MAX_DECIMAL_PLACES)) {
      throw new IllegalArgumentException(
          "@DecimalPlaces(%d) of %s.%s must be between 0 and %d, on a long, int, short or byte"
              .formatted(
                  scale.value(),
                  component.getDeclaringRecord().getSimpleName(),
                  component.getName(),
                  MAX_DECIMAL_PLACES));
    }
    List<String> constants =
        kind == FieldKind.ENUM
            ? Arrays.stream(component.getType().getEnumConstants())
                .map(constant -> ((Enum<?>) constant).name())
                .toList()
            : List.of();
    return new ComponentLayout(
        component.getName(), kind, scale == null ? 0 : scale.value(), constants);
  }

  /** Returns the component with more constants, or null if the two differ in anything else. */
  @Nullable ComponentLayout merge(ComponentLayout other) {
    int sharedCount = Math.min(constants.size(), other.constants.size());
    if (!name.equals(other.name)
        || kind != other.kind
        || decimalPlaces != other.decimalPlaces
        || !constants.subList(0, sharedCount).equals(other.constants.subList(0, sharedCount))) {
      return null;
    }
    return constants.size() >= other.constants.size() ? this : other;
  }

  /** Returns the component in the notation of a Java record header. */
  @Override
  public String toString() {
    return (decimalPlaces == 0 ? "" : "@DecimalPlaces(" + decimalPlaces + ") ")
        + (kind == FieldKind.ENUM
            ? "enum {" + String.join(", ", constants) + "}"
            : kind.getTypeName())
        + " "
        + name;
  }
}
