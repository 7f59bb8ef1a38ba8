package io.stategrid.scenario.definition;

/** Builds scenarios of 4 hosts with 2 processes each, from the parts that a test varies. */
public final class TestScenarios {
  public static final long SECOND_NS = 1_000_000_000L;
  public static final String DEFAULT_DATA = "books: 20, instruments: 200, positions: 2000";

  private TestScenarios() {}

  /** Each argument is the inside of a YAML flow mapping or sequence. */
  public static String formatScenario(String data, String phases, String faults) {
    return """
    name: test
    topology: {hosts: 4, processes_per_host: 2}
    data: {%s}
    phases: [%s]
    faults: [%s]
    """
        .formatted(data, phases, faults);
  }

  public static Scenario createWithData(String data) {
    return ScenarioParser.parseText(formatScenario(data, "{duration: 1s}", ""));
  }

  public static Scenario createWithPhases(String phases) {
    return ScenarioParser.parseText(formatScenario(DEFAULT_DATA, phases, ""));
  }

  public static Scenario createWithFaults(String faults) {
    return ScenarioParser.parseText(
        formatScenario(DEFAULT_DATA, "{duration: 20s, process_skew: 1}", faults));
  }
}
