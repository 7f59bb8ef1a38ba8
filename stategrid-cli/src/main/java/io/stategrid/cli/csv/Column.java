package io.stategrid.cli.csv;

import io.stategrid.risk.RiskModel;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a column of a position file or a statement means. */
enum Column {
  BOOK(0, "book bookid"),
  INSTRUMENT(0, "instrument instrumentid"),
  QUANTITY(0, "quantity qty"),
  MARK_PRICE(RiskModel.DECIMAL_PLACES, "markprice mark"),
  LIMIT(RiskModel.DECIMAL_PLACES, "limit booklimit"),
  HALTED(0, "halted"),
  RESERVED(RiskModel.DECIMAL_PLACES, "reserved"),
  MAX_MARK_AGE_SECONDS(0, "maxmarkageseconds"),
  HAS_OPEN_ORDERS(0, "hasopenorders"),
  HAS_EXECUTIONS(0, "hasexecutions"),
  HAS_HAD_ORDERS(0, "hashadorders"),
  ORDERS_CHECKSUM(0, "orderschecksum"),
  EXECUTIONS_CHECKSUM(0, "executionschecksum"),
  HAS_OTHER_LIMITS(0, "hasotherlimits"),
  LIMITS_CHECKSUM(0, "limitschecksum"),
  VENUE_LEAD_SECONDS(0, "venueleadseconds"),
  MARK_INVALID(0, "markinvalid"),
  UNMARKED(0, "unmarked"),
  ROW_COUNT(0, "rowcount"),
  FILE_QUANTITY(0, "filequantity"),
  PRICE_DECIMAL_PLACES(0, "pricedecimalplaces"),
  QUANTITY_DECIMAL_PLACES(0, "quantitydecimalplaces"),
  BASE_CURRENCY(0, "basecurrency"),

  // Only a statement has these.
  RECORD_TYPE(0, ""),
  ORDER_ID(0, ""),
  CLIENT_ORDER_ID(0, ""),
  FILLED_QUANTITY(0, ""),
  PRICE(RiskModel.DECIMAL_PLACES, ""),
  EXECUTION_ID(0, ""),
  REFERENCE_ID(0, ""),
  TRADE_DATE(0, ""),
  TIME(0, ""),
  SPREAD(0, ""),

  SIDE(0, "side positionside direction longshort longorshort ls buysell buyorsell bs"),

  // A file may have several of each of these.
  CURRENCY(0, "currency ccy curr"),
  MULTIPLIER(
      0,
      "multiplier contractmultiplier pricemultiplier contractsize lotsize pointvalue pricefactor"
          + " factor"),
  FX_RATE(0, "exchangerate fxrate fxratetobase fx conversionrate"),
  MARKET_VALUE(
      RiskModel.DECIMAL_PLACES,
      "marketvalue mktvalue mktval mv positionvalue value notional notionalvalue exposure"),
  PRODUCT_TYPE(
      0, "type assetclass assettype instrumenttype securitytype sectype product producttype"),
  /** A further {@code --column} of the instrument's name. */
  NAME_PART(0, ""),
  /** A label, a date or a past figure, which changes no meaning. */
  DESCRIPTION(0, ""),
  /** Its title is not understood, so it must be empty. */
  UNKNOWN(0, ""),
  /** The user has named it as one to ignore. */
  IGNORED(0, "");

  static final List<Column> REQUIRED = List.of(BOOK, INSTRUMENT, QUANTITY, MARK_PRICE);

  /** The columns of a {@link BookState}, in the order of an export. */
  static final List<Column> STATE =
      List.of(
          HALTED,
          RESERVED,
          MAX_MARK_AGE_SECONDS,
          HAS_OPEN_ORDERS,
          HAS_EXECUTIONS,
          HAS_HAD_ORDERS,
          ORDERS_CHECKSUM,
          EXECUTIONS_CHECKSUM);

  private static final Map<String, Column> COLUMNS_BY_COMPACT_NAME = new HashMap<>();

  static {
    for (Column column : values()) {
      Stream.of(column.compactNames.split(" "))
          .forEach(name -> COLUMNS_BY_COMPACT_NAME.put(name, column));
    }
  }

  private final int decimalPlaces;
  private final String compactNames;

  Column(int decimalPlaces, String compactNames) {
    this.decimalPlaces = decimalPlaces;
    this.compactNames = compactNames;
  }

  /** Finds a column by a title in lower case, without spaces and punctuation. */
  static @Nullable Column findByCompactName(String name) {
    return name.isEmpty() ? null : COLUMNS_BY_COMPACT_NAME.get(name);
  }

  String getTitle() {
    return name().toLowerCase(Locale.ROOT);
  }

  int getDecimalPlaces() {
    return decimalPlaces;
  }

  /** Returns whether a file has at most one such column. */
  boolean isImported() {
    return compareTo(SIDE) <= 0;
  }

  /** Returns whether its values are money, and so may have a currency. */
  boolean isAmount() {
    return decimalPlaces > 0;
  }

  /** Returns whether its values can show the file's decimal separator. */
  boolean isNumeric() {
    boolean isStatementText =
        compareTo(RECORD_TYPE) >= 0 && isImported() && this != PRICE && this != FILLED_QUANTITY;
    return compareTo(MARKET_VALUE) <= 0 && !isStatementText;
  }
}
