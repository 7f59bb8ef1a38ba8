package io.stategrid.risk;

import io.stategrid.IntField;
import io.stategrid.Schema;

/**
 * A book's {@code max_mark_age}.
 *
 * @param maxAgeSeconds the age at which a mark becomes invalid, positive
 */
public record MarkAgeArguments(int maxAgeSeconds) {
  public static final Schema<MarkAgeArguments> SCHEMA = Schema.of(MarkAgeArguments.class);
  public static final IntField<MarkAgeArguments> MAX_AGE_SECONDS =
      SCHEMA.getIntField("maxAgeSeconds");
}
