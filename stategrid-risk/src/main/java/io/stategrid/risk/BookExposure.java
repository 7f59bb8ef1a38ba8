package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.DecimalPlaces;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * The market value of a book. The row key is {@link #KEY}.
 *
 * @param exposure the sum of the book's positions, each as quantity times mark price, multiplier
 *     and FX rate
 * @param sequence the book's update counter at this row's last write
 * @param checksum {@link RiskModel#computeChecksum} of {@code exposure}, 0 and {@code sequence}
 * @param untraded whether the book is known to have had no fill, trade or bust
 * @param worstGross the greatest sum of the positions' absolute values that fills of the open
 *     orders can produce. An order changes it without changing {@code sequence}.
 * @param hasWorstGross false, with a {@code worstGross} of 0, for a book of an earlier release
 *     until it has a gross limit or a parent
 */
public record BookExposure(
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long exposure,
    long sequence,
    long checksum,
    boolean untraded,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long worstGross,
    boolean hasWorstGross) {
  public static final Table<BookExposure> TABLE = Table.of("risk.exposures", BookExposure.class);
  public static final Schema<BookExposure> SCHEMA = TABLE.getSchema();
  public static final LongField<BookExposure> EXPOSURE = SCHEMA.getLongField("exposure");
  public static final LongField<BookExposure> SEQUENCE = SCHEMA.getLongField("sequence");
  public static final LongField<BookExposure> CHECKSUM = SCHEMA.getLongField("checksum");
  static final BooleanField<BookExposure> UNTRADED = SCHEMA.getBooleanField("untraded");
  static final LongField<BookExposure> WORST_GROSS = SCHEMA.getLongField("worstGross");
  static final BooleanField<BookExposure> HAS_WORST_GROSS = SCHEMA.getBooleanField("hasWorstGross");

  /** The row key. */
  public static final long KEY = 0;

  /** Creates a row as release f50aa4d8 stored it. */
  public BookExposure(long exposure, long sequence, long checksum, boolean untraded) {
    this(exposure, sequence, checksum, untraded, 0, false);
  }
}
