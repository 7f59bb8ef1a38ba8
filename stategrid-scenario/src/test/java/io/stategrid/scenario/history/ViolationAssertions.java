package io.stategrid.scenario.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;

/** Assertions on check results. */
final class ViolationAssertions {
  private ViolationAssertions() {}

  /** Asserts that exactly the {@code expected} kinds occur, each with an example. */
  static void assertKinds(CheckResult result, ViolationKind... expected) {
    List<ViolationKind> actual =
        Arrays.stream(ViolationKind.values())
            .filter(kind -> !result.violations().getExamples(kind).isEmpty())
            .toList();
    assertEquals(Arrays.stream(expected).sorted().toList(), actual, result::describe);
    assertEquals(expected.length > 0, result.hasViolations());
  }
}
