package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.cli.csv.Book;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * How a cluster differs from a {@link ControlFile}. What only the cluster has is no difference.
 *
 * @param differences the values that both have, and that differ
 * @param hasOtherDesk whether one of those is a book's desk, which no import changes
 * @param hasMissingValues whether the cluster lacks a value of the file
 */
record ControlComparison(List<String> differences, boolean hasOtherDesk, boolean hasMissingValues) {
  static final ControlComparison NONE = new ControlComparison(List.of(), false, false);

  /** {@code controlledBooks} are those of the file that have other limits in the cluster. */
  static ControlComparison compareFile(
      Grid grid, ControlFile file, List<Long> controlledBooks, List<Book> allBooks) {
    Map<String, String> storedValues =
        ControlFile.readCluster(grid, controlledBooks, allBooks).listValues();
    List<String> differences = new ArrayList<>();
    boolean hasOtherDesk = false;
    boolean hasMissingValues = false;
    for (Map.Entry<String, String> entry : file.listValues().entrySet()) {
      String storedValue = storedValues.get(entry.getKey());
      if (storedValue == null) {
        hasMissingValues = true;
      } else if (!storedValue.equalsIgnoreCase(entry.getValue()) && !isCoveredByAnyHalt(entry)) {
        differences.add(
            "%s is %s in the file, but %s in the cluster"
                .formatted(entry.getKey(), entry.getValue(), storedValue));
        hasOtherDesk |= entry.getKey().endsWith(ControlFile.DESK_KEY_SUFFIX);
      }
    }
    return new ControlComparison(differences, hasOtherDesk, hasMissingValues);
  }

  /** A full halt in the cluster includes a reduce-only one with its reason. */
  private static boolean isCoveredByAnyHalt(Map.Entry<String, String> entry) {
    return entry.getValue().equals(ControlFile.REDUCE_ONLY_VALUE)
        && !entry.getKey().endsWith(ControlFile.DESK_KEY_SUFFIX);
  }

  boolean isEqual() {
    return differences.isEmpty() && !hasMissingValues;
  }
}
