package io.stategrid.cli.operator;

import io.stategrid.PartitionInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Formats lists of partitions, and what applies to them. */
final class PartitionReasons {
  private PartitionReasons() {}

  /** Returns one line for each distinct reason, as in {@code partitions 0-3, 7: reason}. */
  static List<String> groupReasons(
      List<PartitionInfo> partitions, Function<PartitionInfo, @Nullable String> reasonFinder) {
    Map<String, List<Integer>> idsByReason = new LinkedHashMap<>();
    for (PartitionInfo partition : partitions) {
      String reason = reasonFinder.apply(partition);
      if (reason != null) {
        idsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(partition.partitionId());
      }
    }
    return idsByReason.entrySet().stream()
        .map(entry -> formatIds(entry.getValue()) + ": " + entry.getKey())
        .toList();
  }

  /** Formats ascending ids with ranges, as in {@code partitions 0-3, 7}. */
  static String formatIds(List<Integer> ids) {
    List<String> ranges = new ArrayList<>();
    for (int start = 0, end = 1; start < ids.size(); end++) {
      if (end == ids.size() || ids.get(end) != ids.get(end - 1) + 1) {
        ranges.add(ids.get(start) + (end - start > 1 ? "-" + ids.get(end - 1) : ""));
        start = end;
      }
    }
    return ids.isEmpty()
        ? "none"
        : (ids.size() == 1 ? "partition " : "partitions ") + String.join(", ", ranges);
  }
}
