package io.stategrid.internal.schema;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DoubleField;
import io.stategrid.EnumField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position of one component. It is a record because the JIT compiler folds the components of a
 * constant record, which reduces an access to a load at a constant offset.
 *
 * @param name the component's name
 * @param kind the component's type
 * @param index the component's index in its record
 * @param predecessor the nearest earlier variable-length component, or null
 * @param offset bytes from the end of {@code predecessor}, or else from the start of the value
 * @param enumConstants the constants by ordinal; empty for other kinds
 */
record FieldLayout<T, E>(
    String name,
    FieldKind kind,
    int index,
    @Nullable FieldLayout<T, ?> predecessor,
    int offset,
    List<E> enumConstants)
    implements LongField<T>,
        IntField<T>,
        DoubleField<T>,
        BooleanField<T>,
        BytesField<T>,
        EnumField<T, E> {
  /** Returns the bit that stands for this component in an {@link AccessGuard}. */
  int getPart() {
    return AccessGuard.READ_RESULT << (1 + index % (Integer.SIZE - 2));
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public String toString() {
    return name;
  }
}
