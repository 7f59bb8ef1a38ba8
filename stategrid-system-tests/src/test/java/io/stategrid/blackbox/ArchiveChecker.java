package io.stategrid.blackbox;

import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Status;
import io.stategrid.blackbox.Event.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks that the archive of {@code stategrid audit} has no gap or repeat, and every order. */
final class ArchiveChecker {
  private static final Pattern PROPERTY =
      Pattern.compile("\"(book|number|kind|order|status)\": ?\"?([^\",}]*)");

  private ArchiveChecker() {}

  /**
   * Checks the archive's {@code lines} against {@code events}.
   *
   * @param hasSurvived whether a process has lived to record its allowance's last orders
   */
  static void checkLines(
      List<String> lines, List<Event> events, LongPredicate hasSurvived, Report report) {
    report.addCount("archive lines", lines.size());
    Map<String, Long> nextNumbers = new HashMap<>();
    Set<String> reservedIds = new HashSet<>();
    for (String line : lines) {
      Map<String, String> properties = new HashMap<>();
      for (Matcher matcher = PROPERTY.matcher(line); matcher.find(); ) {
        properties.put(matcher.group(1), matcher.group(2));
      }
      String book = properties.getOrDefault("book", "");
      String kind = properties.getOrDefault("kind", "");
      long number = Long.parseLong(properties.getOrDefault("number", "-1"));
      if (number != nextNumbers.getOrDefault(book, 0L) || kind.equals("gap")) {
        report.addViolation("archive-gap-or-repeat", line);
      }
      nextNumbers.put(book, number + 1);
      if (kind.endsWith("order")
          && "APPLIED".equals(properties.get("status"))
          && !reservedIds.add(properties.getOrDefault("order", ""))) {
        report.addViolation("archive-gap-or-repeat", line);
      }
    }
    for (Event order : events) {
      if (order.getType() == Type.ORDER
          && order.getStatus() == Status.APPLIED
          && (order.getMethod() != Method.ALLOWANCE || hasSurvived.test(order.getProcessId()))
          && !reservedIds.contains(Long.toString(order.id()))) {
        report.addViolation("archive-lacks-order", order);
      }
    }
  }
}
