package io.stategrid.scenario.definition;

import static io.stategrid.scenario.definition.TestScenarios.DEFAULT_DATA;
import static io.stategrid.scenario.definition.TestScenarios.SECOND_NS;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioParserTest {
  private static final String VALID =
      TestScenarios.formatScenario(
          DEFAULT_DATA, "{duration: 1s, updates_per_second: 100}", "{at: 0s, action: kill}");

  @Test
  void readsEveryField() {
    Scenario scenario =
        ScenarioParser.parseText(
            """
            name: example
            seed: 7
            pacing: 4ms
            topology: {hosts: 6, processes_per_host: 4, backups: 2}
            grid: {release_delay: 0, busy_spin: true}
            data: {books: 20, instruments: 80, positions: 1_000, book_size_skew: 0.5, padding_bytes: 9,
                   limit_utilization: 0.8}
            phases:
              - duration: 1.5s
                warmup: true
                updates_per_second: 4e5
                reads_per_second: 2000
                update_mix: {mark: 2, fill: 1, reserve: 1}
                read_mix: {limit: 1}
                update_skew: 0.9
                read_skew: 1.1
                process_skew: 0.3
                rotate_keys_every: 5s
                hot_keys: [{updates_per_second: 30, read_share: 0.05}]
                burst: {period: 100ms, duty: 0.2}
                mark_fanout: 250
                read_after_write: 0.01
                duplicate_fills: 0.001
                mark_timeout: 20ms
                allocation: {mib_per_second: 200, retained_mib: 64}
                orders: {per_second: 50, gateways_per_book: 4, fill_share: 0.3, lifetime: 2s}
            history_sampling: 32
            faults:
              - {at: 4s, action: Delay, target: round_robin, scope: HOST, duration: 300 ms, disk: old,
                 count: 2, rate: 0.1, latency: 250us, repeat: {every: 2s, times: 10}}
            """);

    Phase expectedPhase =
        new Phase(
            1_500_000_000,
            true,
            400_000,
            2000,
            new Phase.UpdateMix(0.5, 0.25, 0.25),
            new Phase.ReadMix(0, 1, 0),
            0.9,
            1.1,
            0.3,
            5 * SECOND_NS,
            List.of(new Phase.HotKey(30, 0.05)),
            new Phase.Burst(100_000_000, 0.2),
            250,
            0.01,
            0.001,
            20_000_000,
            new Phase.Allocation(200, 64),
            false,
            1,
            false,
            new Phase.Orders(50, 4, 0.3, 2 * SECOND_NS));
    Fault expectedFault =
        new Fault(
            4 * SECOND_NS,
            Fault.Action.DELAY,
            Fault.Target.ROUND_ROBIN,
            Fault.Scope.HOST,
            300_000_000L,
            Fault.Disk.OLD,
            2,
            0.1,
            250_000,
            0,
            2 * SECOND_NS,
            10);
    assertEquals(
        new Scenario(
            "example",
            7,
            new Topology(6, 4, 2),
            Map.of("release_delay", "0", "busy_spin", "true"),
            4_000_000,
            new DataSpec(20, 80, 1000, 0.5, 9, 0.8),
            List.of(expectedPhase),
            List.of(expectedFault),
            32),
        scenario);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          read_batch: 257         | kill      | read_batch
          orders: {lifetime: 1s}  | kill      | missing field phases[0].orders.per_second
          read_batch: 1           | bandwidth | missing field faults[0].megabits
          read_batch: 1           | slow_disk | missing field faults[0].latency
          """)
  void namesMissingOrInvalidParameter(String phaseField, String action, String expectedMessage) {
    String text =
        TestScenarios.formatScenario(
            TestScenarios.DEFAULT_DATA,
            "{duration: 1s, " + phaseField + "}",
            "{at: 0s, action: " + action + "}");
    String message =
        String.valueOf(
            assertThrows(ScenarioException.class, () -> ScenarioParser.parseText(text))
                .getMessage());
    assertTrue(message.contains(expectedMessage), message);
  }

  @Test
  void scalesRatesByLoadFactor() {
    Scenario scenario = ScenarioParser.parseText(VALID);
    assertEquals(scenario, scenario.scaleLoad(1));
    assertEquals(
        ScenarioParser.parseText(VALID.replace("second: 100", "second: 25")).phases(),
        scenario.scaleLoad(0.25).phases());
    assertThrows(ScenarioException.class, () -> scenario.scaleLoad(0));
  }

  @Test
  void readsEveryShippedScenario() throws IOException {
    int fileCount = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("../scenarios"))) {
      for (Path file : files) {
        Scenario scenario = ScenarioParser.parseText(ScenarioParser.readText(file));
        assertEquals(file.getFileName().toString(), scenario.name() + ".yaml");
        fileCount++;
      }
    }
    assertTrue(fileCount > 0);
  }

  @Test
  void acceptsByteOrderMarkAndWindowsLineEnds(@TempDir Path directory) throws IOException {
    for (Charset charset : List.of(UTF_8, UTF_16LE)) {
      Path file = directory.resolve(charset.name());
      Files.writeString(file, "\uFEFF" + VALID.replace("\n", "\r\n"), charset);
      assertEquals(
          ScenarioParser.parseText(VALID), ScenarioParser.parseText(ScenarioParser.readText(file)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name:           | title:                           | unknown field title
          duration: 1s    | duration: 1s, skew: 1            | unknown field phases[0].skew
          hosts: 4        | hosts: 2                         | topology.hosts must be at least 3
          hosts: 4        | hosts: 4, backups: 4             | topology.hosts must be at least 5
          hosts: 4        | hosts: 4.5                       | topology.hosts must be an integer, but is 4.5
          hosts: 4        | hosts: 4, hosts: 5               | Duplicate
          name: test      | grid: {release_dellay: 1ms}      | release_dellay
          books: 20,      | ''                               | missing field data.books
          positions: 2000 | positions: 4001                  | at most books * instruments = 4000
          duration: 1s    | duration: 10                     | phases[0].duration=10 must be a duration with a unit
          duration: 1s    | duration: 0s                     | a duration above 0
          second: 100     | second: -1                       | updates_per_second must be a number from 0
          second: 100     | second: 1, hot_keys: [{updates_per_second: 2}] | at least the 2 updates per second
          second: 100     | second: 1, update_mix: {mark: 0} | at least one share above 0
          second: 100     | second: 1, hot_keys: {}          | hot_keys must be a list
          action: kill    | action: crash                    | faults[0].action=crash must be one of
          action: kill    | action: delay                    | missing field faults[0].latency
          action: kill    | action: kill, repeat: {times: 2} | missing field faults[0].repeat.every
          data: {         | data: [                          | not valid YAML
          """)
  void namesTheCauseOfAnError(String original, String replacement, String expectedMessage) {
    String text = VALID.replace(original, replacement);
    String message =
        assertThrows(ScenarioException.class, () -> ScenarioParser.parseText(text)).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }
}
