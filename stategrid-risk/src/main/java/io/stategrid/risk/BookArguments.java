package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.DecimalPlaces;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;

/**
 * A book to create. Each component sets the one of {@link BookLimit} with its name.
 *
 * @param awaitsLimits whether it gets the halt {@link Halt#IMPORT_REASON}. An existing book's
 *     {@code halted} is then not compared.
 */
public record BookArguments(
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long limit,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long used,
    boolean halted,
    int maxMarkAgeSeconds,
    boolean hasOrders,
    boolean awaitsLimits) {
  public static final Schema<BookArguments> SCHEMA = Schema.of(BookArguments.class);
  public static final LongField<BookArguments> LIMIT = SCHEMA.getLongField("limit");
  public static final LongField<BookArguments> USED = SCHEMA.getLongField("used");
  public static final BooleanField<BookArguments> HALTED = SCHEMA.getBooleanField("halted");
  public static final IntField<BookArguments> MAX_MARK_AGE_SECONDS =
      SCHEMA.getIntField("maxMarkAgeSeconds");

  public BookArguments(
      long limit, long used, boolean halted, int maxMarkAgeSeconds, boolean hasOrders) {
    this(limit, used, halted, maxMarkAgeSeconds, hasOrders, false);
  }

  /** Creates the arguments of a book that has had no order. */
  public BookArguments(long limit, long used, boolean halted, int maxMarkAgeSeconds) {
    this(limit, used, halted, maxMarkAgeSeconds, false);
  }
}
