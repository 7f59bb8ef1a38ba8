package io.stategrid.internal.catalog;

import java.util.List;
import java.util.stream.Collectors;

/**
 * Two declarations that cannot both be in one catalog.
 *
 * @param declared the declaration that would be added
 * @param recorded the declaration that the catalog has
 * @param remedy the rule that is broken, or how to make the change
 */
public record Conflict(String declared, String recorded, String remedy) {
  private static final int MAX_DESCRIBED_COUNT = 8;

  /** Names both declarations of each conflict, and who has made them, on one line. */
  public static String describeConflicts(
      List<Conflict> conflicts, String declarer, String recorder) {
    int omittedCount = conflicts.size() - MAX_DESCRIBED_COUNT;
    return conflicts.stream()
        .limit(MAX_DESCRIBED_COUNT)
        .map(conflict ->
            "%s declares %s, but %s has %s: %s"
                .formatted(
                    declarer, conflict.declared, recorder, conflict.recorded, conflict.remedy))
        .collect(
            Collectors.joining(
                "\n", "", omittedCount > 0 ? "\nand " + omittedCount + " more conflicts" : ""));
  }
}
