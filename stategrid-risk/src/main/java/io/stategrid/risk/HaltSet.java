package io.stategrid.risk;

import static java.util.stream.Collectors.joining;

import io.stategrid.BooleanField;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * The halts of one scope, under its routing key and row key. The row is absent if there is none, or
 * if a book has only the unspecified one, which {@link BookLimit#halted} shows.
 *
 * @param halted whether any of them admits no order
 * @param halts one line for each: its time, whether it is reduce-only, and its reason. A copy of
 *     the firm's halt starts with {@link #COPY_MARKER}, unless release 0.4 has stored it.
 */
record HaltSet(boolean halted, String halts) {
  static final Table<HaltSet> TABLE = Table.of("risk.halts", HaltSet.class);
  static final BooleanField<HaltSet> HALTED = TABLE.getSchema().getBooleanField("halted");

  /** It is the sign of the time, which the parser accepts. */
  private static final String COPY_MARKER = "+";

  static Row<HaltSet> createRow(RiskScope scope) {
    return TABLE.newRow().setKey(scope.getRowKey());
  }

  /** Returns {@code APPLIED} if the halts admit an order, and otherwise why they do not. */
  static RiskStatus checkOrder(Row<HaltSet> row, boolean isClosing) {
    if (row.getBoolean(HALTED)) {
      return RiskStatus.HALTED;
    }
    return row.exists() && !isClosing ? RiskStatus.REDUCE_ONLY : RiskStatus.APPLIED;
  }

  /**
   * Returns a mutable list, oldest first.
   *
   * @param isBookHalted {@link BookLimit#halted}; false for a desk or the firm
   */
  static List<Halt> listHalts(Row<HaltSet> row, boolean isBookHalted) {
    List<Halt> halts = new ArrayList<>();
    for (String line : row.get().halts().lines().toList()) {
      String[] fields = line.split(" ", 3);
      halts.add(new Halt(fields[2], Boolean.parseBoolean(fields[1]), Long.parseLong(fields[0])));
    }
    if (isBookHalted && !row.exists()) {
      halts.add(new Halt(Halt.UNSPECIFIED_REASON, false, 0));
    }
    return halts;
  }

  /** Returns whether the halt is stored without the marker, as a book's own halt always is. */
  static boolean hasUnmarkedHalt(Row<HaltSet> row, String reason) {
    return row.get()
        .halts()
        .lines()
        .anyMatch(line -> !line.startsWith(COPY_MARKER) && line.split(" ", 3)[2].equals(reason));
  }

  static void storeHalts(Row<HaltSet> row, List<Halt> halts) {
    if (halts.isEmpty()) {
      row.delete();
      return;
    }
    row.set(
        new HaltSet(
            halts.stream().anyMatch(halt -> !halt.reduceOnly()),
            halts.stream().map(halt -> formatLine(row, halt)).collect(joining("\n"))));
  }

  private static String formatLine(Row<HaltSet> row, Halt halt) {
    boolean isCopy =
        halt.reason().startsWith(Halt.FIRM_PREFIX) && !hasUnmarkedHalt(row, halt.reason());
    return (isCopy ? COPY_MARKER : "")
        + halt.timeMs()
        + " "
        + halt.reduceOnly()
        + " "
        + halt.reason();
  }
}
