package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.DecimalPlaces;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * A book's holding of one instrument. The row key is the instrument.
 *
 * @param quantity negative for a short position
 * @param markPrice the fixed-point price of the newest tick or import other than 0. Without one,
 *     the price of the trade that opened the position, or 0.
 * @param sequence the book's update counter at the last write of the quantity or the price
 * @param checksum {@link RiskModel#computeChecksum} of {@code quantity}, {@code markPrice} and
 *     {@code sequence}
 * @param markTime the source's time of the newest tick since the last import
 * @param padding opaque bytes that every update preserves
 * @param markWriteSeconds the low 32 bits of the partition's time, in seconds, at the last tick or
 *     import
 * @param ticked whether {@code markPrice} is the price of a tick
 * @param markOnly whether a tick created the row, and nothing has set its quantity since
 * @param fillChecksum changes with every fill, trade and bust, and with nothing else
 * @param markSequence the book's update counter at the trade that set {@code markPrice}; 0 if an
 *     import or a tick has set it since
 * @param imported whether {@code markPrice} is the price of an import. A mark is valid only with
 *     this or {@code ticked}.
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
public record Position(
    long quantity,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long markPrice,
    long sequence,
    long checksum,
    long markTime,
    byte[] padding,
    int markWriteSeconds,
    boolean ticked,
    boolean markOnly,
    int fillChecksum,
    long markSequence,
    boolean imported) {
  public static final Table<Position> TABLE = Table.of("risk.positions", Position.class);
  public static final Schema<Position> SCHEMA = TABLE.getSchema();
  public static final LongField<Position> QUANTITY = SCHEMA.getLongField("quantity");
  public static final LongField<Position> MARK_PRICE = SCHEMA.getLongField("markPrice");
  public static final LongField<Position> SEQUENCE = SCHEMA.getLongField("sequence");
  public static final LongField<Position> CHECKSUM = SCHEMA.getLongField("checksum");
  public static final LongField<Position> MARK_TIME = SCHEMA.getLongField("markTime");
  public static final BytesField<Position> PADDING = SCHEMA.getBytesField("padding");
  static final IntField<Position> MARK_WRITE_SECONDS = SCHEMA.getIntField("markWriteSeconds");
  static final BooleanField<Position> TICKED = SCHEMA.getBooleanField("ticked");
  static final BooleanField<Position> MARK_ONLY = SCHEMA.getBooleanField("markOnly");
  static final IntField<Position> FILL_CHECKSUM = SCHEMA.getIntField("fillChecksum");
  static final LongField<Position> MARK_SEQUENCE = SCHEMA.getLongField("markSequence");
  static final BooleanField<Position> IMPORTED = SCHEMA.getBooleanField("imported");

  /** Creates a position that has had no fill. */
  public Position(
      long quantity,
      long markPrice,
      long sequence,
      long checksum,
      long markTime,
      byte[] padding,
      int markWriteSeconds,
      boolean ticked,
      boolean markOnly) {
    this(
        quantity,
        markPrice,
        sequence,
        checksum,
        markTime,
        padding,
        markWriteSeconds,
        ticked,
        markOnly,
        0,
        0,
        false);
  }
}
