package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * The market value of a book. The row key is {@link #KEY}.
 *
 * @param exposure the sum of quantity times mark price over the book's positions
 * @param sequence the book's update counter at this row's last write
 * @param checksum {@link RiskModel#computeChecksum} of {@code exposure}, 0 and {@code sequence}
 * @param untraded whether the book is known to have had no fill, trade or bust
 */
public record BookExposure(
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long exposure,
    long sequence,
    long checksum,
    boolean untraded) {
  public static final Table<BookExposure> TABLE = Table.of("risk.exposures", BookExposure.class);
  public static final Schema<BookExposure> SCHEMA = TABLE.getSchema();
  public static final LongField<BookExposure> EXPOSURE = SCHEMA.getLongField("exposure");
  public static final LongField<BookExposure> SEQUENCE = SCHEMA.getLongField("sequence");
  public static final LongField<BookExposure> CHECKSUM = SCHEMA.getLongField("checksum");
  static final BooleanField<BookExposure> UNTRADED = SCHEMA.getBooleanField("untraded");

  /** The row key. */
  public static final long KEY = 0;
}
