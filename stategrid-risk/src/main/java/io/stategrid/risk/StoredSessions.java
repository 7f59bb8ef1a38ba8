package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the names of the gateway sessions that earlier releases have stored. */
final class StoredSessions {
  private StoredSessions() {}

  /**
   * Returns the sessions to which some of {@code orderIds} belong, although those start with {@code
   * source}: a sub-id extends a session's name by a slash, as an order's id does.
   */
  static List<String> findOtherOwners(Grid grid, String source, List<String> orderIds) {
    return orderIds.stream()
        .filter(id -> id.startsWith(source + "/"))
        .flatMap(id ->
            IntStream.range(source.length() + 1, id.length())
                .mapToObj(length -> id.substring(0, length))
                .filter(name -> BookSources.hasPrefix(id, name)))
        .distinct()
        .filter(name -> isStored(grid, name))
        .toList();
  }

  private static boolean isStored(Grid grid, String name) {
    ReadStatus status =
        grid.get(RetiredTables.SESSIONS, RetiredTables.SESSIONS_ROUTING_KEY, name).status();
    if (status == ReadStatus.UNAVAILABLE) {
      throw new GridException("cannot read whether an earlier release has stored session=" + name);
    }
    return status == ReadStatus.PRESENT;
  }
}
