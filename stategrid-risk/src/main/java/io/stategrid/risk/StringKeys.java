package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.util.regex.Pattern;

/** Builds string keys without allocating. Each call overwrites the previous call's key. */
final class StringKeys {
  /** The greatest index of {@link #encodeKey}. */
  static final int MAX_INDEX = (1 << 28) - 1;

  // Several grids in one JVM run the same processors, each on its own thread.
  private static final ThreadLocal<StringBuilder> KEY = ThreadLocal.withInitial(StringBuilder::new);

  private static final Pattern SESSION_PREFIX = Pattern.compile("FIXT?\\.[0-9]\\.[0-9]:");

  private StringKeys() {}

  /** Returns whether {@code id} starts with a FIX session's name. Other ids allocate nothing. */
  static boolean isGatewayId(CharSequence id) {
    return id.length() > 2
        && id.charAt(0) == 'F'
        && id.charAt(1) == 'I'
        && id.charAt(2) == 'X'
        && SESSION_PREFIX.matcher(id).lookingAt();
  }

  static <T, A> Row<T> getRow(
      ProcessorContext context, Table<T> table, Value<A> arguments, BytesField<A> keyField) {
    return context.getRow(table, copyKey(arguments, keyField));
  }

  static <A> StringBuilder copyKey(Value<A> arguments, BytesField<A> keyField) {
    return arguments.copyString(keyField, KEY.get());
  }

  static StringBuilder formatKey(long number) {
    StringBuilder key = KEY.get();
    key.setLength(0);
    return key.append(number);
  }

  /** Returns a key with 7 bits in each character: 8 bytes if {@code number} has up to 21 bits. */
  static StringBuilder encodeKey(char prefix, int index, long number) {
    StringBuilder key = KEY.get();
    key.setLength(0);
    key.append(prefix);
    for (int bits = MAX_INDEX; bits != 0; bits >>>= 7, index >>>= 7) {
      key.append((char) (index & 0x7F));
    }
    for (; number != 0; number >>>= 7) {
      key.append((char) (number & 0x7F));
    }
    return key;
  }

  /** Turns an execution id into the key of its leg in {@code instrument} on one side. */
  static StringBuilder appendLeg(StringBuilder executionId, long instrument, long quantity) {
    return executionId.append('\0').append(quantity < 0 ? 'S' : 'B').append(instrument);
  }
}
