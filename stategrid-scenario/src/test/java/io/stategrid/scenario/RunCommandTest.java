package io.stategrid.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.cli.RootCommand;
import io.stategrid.scenario.definition.ScenarioParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Executes the commands as a user does, with real worker processes. */
@Timeout(300)
class RunCommandTest {
  private static final String SCENARIO =
      """
      name: short
      topology: {hosts: 3, processes_per_host: 1}
      grid: {partition_count: 8}
      data: {books: 10, instruments: 100, positions: 500}
      phases:
        - {duration: 3s, updates_per_second: 600, reads_per_second: 3000, read_after_write: 0.1,
           duplicate_fills: 0.05, hot_keys: [{updates_per_second: 60}]}
      faults:
        - {at: 500ms, action: pause, target: hot_key_primary, duration: 300ms}
      """;

  private final StringWriter console = new StringWriter();
  @TempDir Path directory;
  private Path scenario;
  private Path output;
  private Path sharedMemory;

  @BeforeEach
  void writeScenario() throws IOException {
    scenario = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    output = directory.resolve("output");
    sharedMemory = Files.createDirectory(directory.resolve("shm"));
  }

  @Test
  void runsScenarioThroughFaultsAndLeavesOnlyItsOutput() throws IOException {
    Files.writeString(
        scenario, SCENARIO + "  - {at: 2s, action: kill, duration: 100ms, disk: old}\n");
    Set<ProcessHandle> earlierChildren = ProcessHandle.current().children().collect(toSet());

    assertEquals(0, runScenario("run", output), console::toString);

    JsonNode report = readReport();
    assertEquals(2, report.get("faults").size());
    assertFalse(report.get("tuned").asBoolean());
    assertEquals("[\"-Xms128m\",\"-Xmx1024m\"]", report.get("jvm_options").toString());
    assertTrue(report.at("/phases/0/stale_reads_by_reason").has("late_copy"));
    for (BudgetRow row : BudgetRow.values()) {
      assertEquals(
          row.getScenarioName(),
          ScenarioParser.parseText(RunnerCommand.readBundledScenario(row.getScenarioName()))
              .name());
      assertTrue(row.formatFigures(List.of(report), 2).contains("busy cores"));
    }
    assertTrue(report.at("/checked/updates").asLong() > 0);
    assertTrue(console.toString().contains("has joined"), console::toString);
    assertEquals(
        List.of(
            ".stategrid-output",
            "history",
            "logs",
            "metrics",
            "outages.csv",
            "report.html",
            "report.json"),
        listNames(output));
    assertEquals(4, listNames(output.resolve("history")).size());
    assertEquals(List.of(), listNames(sharedMemory));
    assertEquals(
        List.of(),
        ProcessHandle.current().children().filter(not(earlierChildren::contains)).toList());
  }

  @Test
  void checksOrdersAtTheirLimitsThroughHaltAndKill() throws IOException {
    Files.writeString(
        scenario,
        """
        topology: {hosts: 3}
        grid: {partition_count: 8, durability: process_crash}
        data: {books: 25, instruments: 10, positions: 25, limit_utilization: 2}
        phases:
          - {duration: 4s, updates_per_second: 100, reads_per_second: 1000,
             orders: {per_second: 400, gateways_per_book: 2, fill_share: 0.1, lifetime: 2s}}
        faults:
          - {at: 1s, action: halt, duration: 500ms}
          - {at: 2s, action: kill, duration: 100ms}
        """);

    assertEquals(0, runScenario("run", output), console::toString);

    JsonNode report = readReport();
    assertEquals(0, report.at("/violations/capacity_leaked").asLong(-1));
    double acceptedShare = report.at("/phases/0/order_accepted_share").asDouble();
    assertTrue(acceptedShare > 0 && acceptedShare < 1, console::toString);
    assertTrue(console.toString().contains("1 halts and their limits"), console::toString);
  }

  @Test
  void appliesBlockingUpdatesUnderFirmLimit() throws IOException {
    Files.writeString(
        scenario,
        """
        topology: {hosts: 3}
        grid: {partition_count: 8}
        data: {books: 10, instruments: 5, positions: 10, limit_utilization: 2}
        phases:
          - {duration: 5s, updates_per_second: 10, reads_per_second: 10, blocking_updates: true,
             orders: {per_second: 10, gateways_per_book: 2, fill_share: 0.1, lifetime: 1s}}
        """);

    assertEquals(0, runScenario("run", output), console::toString);

    assertTrue(readReport().at("/phases/0/blocking_update_p50_us").isNumber(), console::toString);
  }

  @Test
  void checksBatchReadsAndRowHandlesThroughPause() throws IOException {
    String phases =
        """
        phases:
          - {duration: 1500ms, updates_per_second: 600, reads_per_second: 30000, read_batch: 16}
          - {duration: 1500ms, updates_per_second: 600, reads_per_second: 3000, row_handles: true,
             hot_keys: [{updates_per_second: 60, read_share: 0.5}]}
        """;
    Files.writeString(scenario, SCENARIO.replaceFirst("(?s)phases:.*(?=faults:)", phases));

    assertEquals(0, runScenario("run", output), console::toString);

    assertTrue(readReport().at("/checked/reads").asLong() > 0);
  }

  @Test
  void runsSharesOfSeveralMachinesAndMergesThem() throws Exception {
    // A random address keeps concurrent builds apart, whose process ids can be equal.
    Random random = new Random();
    String addresses =
        "127.255.%1$d.%2$d:9400,127.255.%1$d.%2$d:9500"
            .formatted(random.nextInt(250), random.nextInt(1, 250));
    List<Callable<Integer>> machines = new ArrayList<>();
    for (String index : List.of("0", "1")) {
      machines.add(() ->
          runScenario(
              "run-host",
              output.resolve(index),
              "--addresses=" + addresses,
              "--host-index=" + index,
              "--data-directory=" + directory));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> exitCode : executor.invokeAll(machines)) {
        assertEquals(0, exitCode.get(), console::toString);
      }
    }

    assertEquals(0, executeCommand("check", output.toString()), console::toString);
    assertEquals(1800, readReport().at("/checked/updates").asDouble(), 100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --set=release_delay=1h          | release_delay=3600s must be between
          --set=host_name=a               | host_name cannot be set
          --set=clusterSecret=0123456789abcdef | cluster_secret must come from
          --jvm-option=-XX:+UnknownOption | exited with code 1
          """)
  void exitsWithTwoAndNamesTheCause(String option, String expectedMessage) throws IOException {
    assertEquals(RootCommand.EXIT_FAILURE, runScenario("run", output, option));
    assertTrue(console.toString().contains(expectedMessage), console::toString);
    assertEquals(List.of(), listNames(sharedMemory));
  }

  @Test
  void keepsFilesThatNoRunWrote() throws IOException {
    Path file = Files.createFile(Files.createDirectories(output.resolve("logs")).resolve("mine"));
    assertEquals(RootCommand.EXIT_FAILURE, runScenario("run", output));
    assertTrue(console.toString().contains("which no run wrote"), console::toString);
    assertTrue(Files.exists(file));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"cluster_secret: 0123456789abcdef", "cluster_secret: *0123456789abcdef:]"})
  void refusesSecretInScenarioWithoutPrintingIt(String setting) throws IOException {
    Files.writeString(scenario, SCENARIO.replace("partition_count: 8", setting));
    assertEquals(RootCommand.EXIT_FAILURE, executeCommand("validate", scenario.toString()));
    assertFalse(console.toString().contains("0123456789"), console::toString);
  }

  @Test
  void refusesRunDirectoryThatOtherUsersCanEnter() throws IOException {
    String hash = UUID.nameUUIDFromBytes(output.toString().getBytes(UTF_8)).toString();
    Path run = Files.createDirectory(sharedMemory.resolve("stategrid-run-" + hash.substring(0, 8)));
    Files.setPosixFilePermissions(run, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertEquals(RootCommand.EXIT_FAILURE, runScenario("run", output));
    assertTrue(console.toString().contains("must be a directory of this user"), console::toString);
  }

  @Test
  void everyCommandShowsItsHelp() {
    for (String name : ScenarioMain.createCommandLine().getSubcommands().keySet()) {
      assertEquals(0, executeCommand(name, "--help"));
      assertTrue(console.toString().contains("stategrid " + name), console::toString);
    }
  }

  @Test
  void demoHasItsScenario() throws IOException {
    assertEquals("small", ScenarioParser.parseText(DemoCommand.readScenario()).name());
  }

  private int runScenario(String command, Path outputDirectory, String... options) {
    return executeCommand(
        Stream.concat(
                Stream.of(
                    command,
                    scenario.toString(),
                    "--output-directory=" + outputDirectory,
                    "--shared-memory-directory=" + sharedMemory),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private int executeCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(console, true);
    return ScenarioMain.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }

  private JsonNode readReport() {
    return JsonMapper.shared().readTree(output.resolve("report.json"));
  }

  private static List<String> listNames(Path parent) throws IOException {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }
}
