package io.stategrid.blackbox;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations and the statistics of a check. */
final class Report {
  private static final int MAX_EXAMPLE_COUNT = 3;

  private final Map<String, Long> violationCounts = new TreeMap<>();
  private final Map<String, Long> statistics = new TreeMap<>();
  private final StringBuilder examples = new StringBuilder();

  synchronized void addViolation(String promise, Object... evidence) {
    if (violationCounts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.append("VIOLATION ").append(promise).append('\n');
      for (Object item : evidence) {
        examples.append("  ").append(item).append('\n');
      }
    }
  }

  synchronized void addCount(String name, long count) {
    statistics.merge(name, count, Long::sum);
  }

  synchronized void updateMaximum(String name, long value) {
    statistics.merge(name, value, Math::max);
  }

  synchronized Set<String> getViolatedPromises() {
    return Set.copyOf(violationCounts.keySet());
  }

  @Override
  public synchronized String toString() {
    StringBuilder text = new StringBuilder();
    statistics.forEach((name, value) -> text.append("%,15d %s%n".formatted(value, name)));
    return text + examples.toString() + "violations=" + violationCounts;
  }
}
