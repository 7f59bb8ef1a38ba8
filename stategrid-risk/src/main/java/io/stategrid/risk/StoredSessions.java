package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads the names of the gateway sessions that earlier releases have stored. */
final class StoredSessions {
  /** The key of a gateway's trade: its session, a trade date that may be empty, and the ExecID. */
  private static final Pattern TRADE_KEY = Pattern.compile("(.*?->.*?)/(\\d{8})?/");

  /** An order's id with one separator. With more, a sub-id of the session may follow the first. */
  private static final Pattern PLAIN_ORDER_ID = Pattern.compile("(.*?->[^/#]*)[/#][^/#]*");

  private StoredSessions() {}

  /** Returns the sessions that the book's trades and closed orders name. It scans the partition. */
  static SortedSet<String> listBookSessions(ProcessorContext context) {
    SortedSet<String> names = new TreeSet<>();
    context.forEachRow(
        TradeProcessors.READ_ONLY_TABLE,
        trade -> {
          Matcher key = TRADE_KEY.matcher(getGatewayKey(trade));
          if (key.lookingAt()) {
            names.add(key.group(1));
          }
        });
    context.forEachRow(
        OrderState.CLOSED_TABLE,
        order -> {
          Matcher id = PLAIN_ORDER_ID.matcher(getGatewayKey(order));
          if (id.matches()) {
            names.add(id.group(1));
          }
        });
    return names;
  }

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

  /** Returns the row's key if it starts with a FIX session's name, and otherwise "". */
  private static String getGatewayKey(Row<?> row) {
    return row.hasStringKey() && StringKeys.isGatewayId(row.getStringKey())
        ? row.getStringKey()
        : "";
  }
}
