package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.cli.Main;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores the directories of member processes with the operating system's tools. */
@Timeout(240)
final class RestoredProcessTest {
  private final List<String> addresses =
      TestProcesses.findFreeAddresses(3).stream().map(SettingParser::formatAddress).toList();
  private final List<String> options =
      List.of("--set=seeds=" + String.join(",", addresses), "--set=partition_count=4");
  private final List<Process> members = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void killMembers() throws InterruptedException {
    members.forEach(Process::destroyForcibly);
    while (!members.isEmpty()) {
      members.removeLast().waitFor();
    }
  }

  @Test
  void restoredClusterWaitsForAcceptLossAndRenamedOneDoesNot() throws Exception {
    startMembers("data");
    runCommand("init", "--timeout=60s").assertMatches(0);
    importBook(1);
    runCommand("stop").assertMatches(0);
    killMembers();
    runShell(
        "cp -a data backup && mv data renamed && chmod -R g+r renamed && touch renamed/*/stamp-*");
    startMembers("renamed");
    importBook(2);
    killMembers();

    runShell("rm -r renamed/0 && cp -a backup/. renamed");
    startMembers("renamed");

    String preview = waitForOutput("nothing in them is lost", "accept-loss");
    assertEquals(
        3, preview.lines().filter(line -> line.endsWith("copied directory)")).count(), preview);
    runCommand("status").assertMatches(1, "NO COORDINATOR");
    String code = preview.substring(preview.lastIndexOf(' ')).strip();
    runCommand("accept-loss", "--confirm", code).assertMatches(0, "available again");
    runCommand("get", 1, 7).assertMatches(0, "quantity=100 ");
    runCommand("get", 2, 7).assertMatches(1);
  }

  private void startMembers(String directoryName) throws IOException {
    for (int index = 0; index < addresses.size(); index++) {
      Stream<String> arguments =
          Stream.of(
              "member",
              "--set=host_name=host-" + index,
              "--set=bind_address=" + addresses.get(index),
              "--set=shared_memory_directory=" + directory,
              "--set=data_directory=" + directory.resolve(directoryName + "/" + index));
      members.add(
          TestProcesses.createJvm(Main.class, Stream.concat(arguments, options.stream()).toArray())
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start());
    }
  }

  private void importBook(long book) throws IOException, InterruptedException {
    waitForOutput("Unavailable: none", "status");
    Path file =
        Files.writeString(
            directory.resolve(book + ".csv"),
            "book,instrument,quantity,mark_price,limit\n" + book + ",7,100,10,10000\n");
    runCommand("import", file, "--name", "book-" + book).assertMatches(0);
  }

  private String waitForOutput(String expectedPart, String command) throws InterruptedException {
    String text = runCommand(command).text();
    while (!text.contains(expectedPart)) {
      Thread.sleep(100);
      text = runCommand(command).text();
    }
    return text;
  }

  private Result runCommand(Object... arguments) {
    return OperatedCluster.executeCommand(Stream.concat(Stream.of(arguments), options.stream()));
  }

  private void runShell(String script) throws IOException, InterruptedException {
    assertEquals(
        0, new ProcessBuilder("sh", "-c", script).directory(directory.toFile()).start().waitFor());
  }
}
