package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Keeps a code with leading zeros from becoming a name while its number is in use as an id. */
final class PaddedCodes {
  private static final Pattern PADDED_NUMBER = Pattern.compile("0\\d+");

  private PaddedCodes() {}

  static boolean isPadded(String text) {
    return PADDED_NUMBER.matcher(text).matches();
  }

  /**
   * Throws an {@link IllegalArgumentException} with the remedy for the first code that is in use.
   */
  static void checkUnused(Grid grid, NameKind kind, List<String> codes) {
    Map<Long, String> codesById = new HashMap<>();
    for (String code : codes) {
      BigInteger number = new BigInteger(code);
      if (number.bitLength() < Long.SIZE) {
        codesById.put(number.longValue(), code);
      }
    }
    if (codesById.isEmpty()) {
      return;
    }
    switch (kind) {
      case BOOK -> codesById.forEach((id, code) -> checkBook(grid, id, code));
      case DESK -> checkDesks(grid, codesById);
      case INSTRUMENT -> checkInstruments(grid, codesById);
    }
  }

  private static void checkBook(Grid grid, long id, String code) {
    ReadResult<BookLimit> limit = grid.get(BookLimit.TABLE, id, BookLimit.KEY);
    ReadResult<BookExposure> exposure = grid.get(BookExposure.TABLE, id, BookExposure.KEY);
    if ((limit.status() != ReadStatus.ABSENT && isInUse(limit.getValueOrThrow()))
        || (exposure.status() != ReadStatus.ABSENT && exposure.getValueOrThrow().exposure() != 0)) {
      throw createError(
          NameKind.BOOK,
          code,
          id,
          "",
          "close that book's orders, and import it with --overwrite, no position and a limit of 0");
    }
  }

  private static boolean isInUse(BookLimit limit) {
    return limit.limit() != 0
        || limit.used() > 0
        || limit.openBuyAmount() != 0
        || limit.openSellAmount() != 0;
  }

  private static void checkDesks(Grid grid, Map<Long, String> codesById) {
    RiskControls controls = new RiskControls(grid);
    for (RiskScope desk : controls.listDesks()) {
      String code = codesById.get(desk.id());
      if (code != null && !controls.listBooks(desk).isEmpty()) {
        throw createError(NameKind.DESK, code, desk.id(), "", "remove that desk's books");
      }
    }
  }

  private static void checkInstruments(Grid grid, Map<Long, String> codesById) {
    grid.scanTable(
        Position.TABLE,
        (book, row) -> {
          if (row.getLong(Position.QUANTITY) != 0
              || row.getBoolean(Position.TICKED)
              || row.getBoolean(Position.IMPORTED)) {
            checkInstrument(grid, codesById, book, row.getLongKey());
          }
        });
    grid.scanTable(
        OpenOrder.TABLE,
        (book, row) -> checkInstrument(grid, codesById, book, row.get().instrument()));
    grid.scanTable(
        BookControls.POSITION_TABLE,
        (book, row) -> checkInstrument(grid, codesById, book, row.getLongKey()));
  }

  private static void checkInstrument(Grid grid, Map<Long, String> codesById, long book, long id) {
    String code = codesById.get(id);
    if (code != null) {
      throw createError(
          NameKind.INSTRUMENT,
          code,
          id,
          " in book=" + new Registry(grid).formatId(book),
          "close its orders, remove its position limits, and import it with --overwrite and a"
              + " quantity and a mark_price of 0");
    }
  }

  private static IllegalArgumentException createError(
      NameKind kind, String code, long id, String location, String remedy) {
    return new IllegalArgumentException(
        "%s=%s cannot become a name while the cluster has the id %d%s, as which earlier releases read it. To keep that id, omit the leading zeros; orders then carry none. To use the code, first %s"
            .formatted(kind.getLabel(), code, id, location, remedy));
  }
}
