package io.stategrid.cli.operator;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.cli.Main;
import io.stategrid.cli.operator.DeployedApplication.LabeledCount;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the shell loop of docs/operations/operations.md, which replaces the old build of {@link
 * DeployedApplication} with the new one in two JVMs on each of three hosts.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeployLoopTest {
  private static final int PROCESSES_PER_HOST = 2;
  private static final int PROCESS_COUNT = 3 * PROCESSES_PER_HOST;

  /** Hands each restart to the test, and returns as soon as the new processes are launched. */
  private static final String RESTART_FUNCTION =
      "restart_processes_on() { echo \"restart $1\"; read -r; }\n";

  @TempDir Path directory;
  private final List<InetSocketAddress> addresses =
      TestProcesses.findFreeAddresses(PROCESS_COUNT + 1);

  /** The index is the process's row key: the old builds first, then the new ones. */
  private final List<Process> processes = new ArrayList<>();

  private final Map<Integer, LabeledCount> expectedRows = new HashMap<>();
  private Path settingsFile;

  @AfterEach
  void destroyProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void replacesEveryProcessUnderLoadWithoutFailedUpdate() throws Exception {
    settingsFile =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "cluster_name: deploy\n"
                + "partition_count: 12\n"
                + "initial_host_count: 3\n"
                + "read_timeout: 60s\n"
                + "seeds: "
                + addresses.stream()
                    .limit(PROCESS_COUNT)
                    .map(SettingParser::formatAddress)
                    .toList());
    for (int index = 0; index < PROCESS_COUNT; index++) {
      startApplication("old", index);
    }
    assertEquals(
        0,
        Main.createCommandLine().execute("init", "--settings=" + settingsFile, "--timeout=120s"));
    for (Process process : processes) {
      assertEquals("version=1", process.inputReader().readLine());
    }

    runDeployLoop();

    assertEquals(2 * PROCESS_COUNT, processes.size());
    for (Process process : processes.subList(PROCESS_COUNT, 2 * PROCESS_COUNT)) {
      for (String line = ""; !line.equals("version=2"); ) {
        line = process.inputReader().readLine();
        assertNotNull(line, "a new build exited before it called version 2");
      }
    }
    assertRowsAfterLastUpdate();
  }

  private void runDeployLoop() throws IOException, InterruptedException {
    String manual = Files.readString(Path.of("..", "docs", "operations", "operations.md"));
    int start = manual.indexOf("for host in ");
    String loop = manual.substring(start, manual.indexOf("```", start));
    Path launcher =
        Files.writeString(
            directory.resolve("stategrid"),
            TestProcesses.createJvm(Main.class).command().stream()
                .collect(joining("' '", "#!/bin/sh\nexec '", "' \"$@\" >&2\n")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", RESTART_FUNCTION + loop)
            .directory(directory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("STATEGRID_SETTINGS", settingsFile.toString());
    Process shell = builder.start();
    try {
      for (String line; (line = shell.inputReader().readLine()) != null; ) {
        int firstIndex = (Integer.parseInt(line.replace("restart h", "")) - 1) * PROCESSES_PER_HOST;
        stopHost(firstIndex);
        for (int index = firstIndex; index < firstIndex + PROCESSES_PER_HOST; index++) {
          startApplication("new", index);
        }
        shell.outputWriter().append('\n').flush();
      }
      assertEquals(0, shell.waitFor());
    } finally {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }
  }

  private void assertRowsAfterLastUpdate() throws IOException {
    GridConfig config =
        DeployedApplication.parseSettings(createOptions(PROCESS_COUNT))
            .setOwnPartitions(false)
            .addTable(DeployedApplication.NEW_COUNTS)
            .build();
    try (Grid auditor = Grid.join(config)) {
      for (int rowKey = PROCESS_COUNT; rowKey < 2 * PROCESS_COUNT; rowKey++) {
        stopLoad(rowKey, "new");
      }
      for (long key = 0; key < DeployedApplication.ROUTING_KEY_COUNT; key++) {
        Map<Integer, LabeledCount> rows = new HashMap<>();
        auditor
            .scan(key, DeployedApplication.NEW_COUNTS)
            .forEachRow(
                DeployedApplication.NEW_COUNTS,
                (_, row) -> rows.put((int) row.getLongKey(), row.get()));
        assertEquals(expectedRows, rows);
      }
    }
  }

  /** Ends the updates of a process, and records what its rows must be. */
  private void stopLoad(int rowKey, String label) throws IOException {
    Process process = processes.get(rowKey);
    process.outputWriter().append('\n').flush();
    String line = process.inputReader().readLine();
    assertNotNull(line, "an update failed in the process with rowKey=" + rowKey);
    expectedRows.put(rowKey, new LabeledCount(Long.parseLong(line), label));
  }

  /** Makes the old builds of one host close their members at the same time. */
  private void stopHost(int firstIndex) throws IOException, InterruptedException {
    for (int index = firstIndex; index < firstIndex + PROCESSES_PER_HOST; index++) {
      stopLoad(index, "");
      processes.get(index).getOutputStream().close();
    }
    for (Process process : processes.subList(firstIndex, firstIndex + PROCESSES_PER_HOST)) {
      assertEquals(0, process.waitFor());
    }
  }

  private void startApplication(String build, int index) throws IOException {
    ProcessBuilder builder =
        TestProcesses.createJvm(DeployedApplication.class, build, processes.size());
    builder.command().addAll(List.of(createOptions(index)));
    processes.add(builder.start());
  }

  private String[] createOptions(int index) {
    return new String[] {
      "--settings=" + settingsFile,
      "--set=host_name=h" + (index / PROCESSES_PER_HOST + 1),
      "--set=bind_address=" + SettingParser.formatAddress(addresses.get(index)),
      "--set=data_directory=" + directory.resolve("data-" + index),
      "--set=shared_memory_directory=" + directory
    };
  }
}
