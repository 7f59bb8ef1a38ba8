package io.stategrid.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  private final StringWriter console = new StringWriter();

  @Test
  void everyCommandShowsItsHelp() {
    for (String name : Main.createCommandLine().getSubcommands().keySet()) {
      assertEquals(0, executeCommand(name, "--help"));
      assertTrue(console.toString().contains("stategrid " + name), console::toString);
    }
  }

  @Test
  void printsNewestReleaseOfChangelog() throws IOException {
    Matcher heading =
        Pattern.compile("\n## ([\\d.]+)").matcher(Files.readString(Path.of("..", "CHANGELOG.md")));
    assertTrue(heading.find());
    assertEquals(0, executeCommand("--version"));
    assertTrue(
        console.toString().matches("stategrid " + heading.group(1) + " \\(.*, Java 25.*\\)\\R"),
        console::toString);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster_secret: @0123456789abcdef", "0123456789abcdef"})
  void syntaxErrorOfSettingsFileDoesNotPrintItsText(String text, @TempDir Path directory)
      throws IOException {
    Path settings = Files.writeString(directory.resolve("settings.yaml"), text);
    assertEquals(RootCommand.EXIT_FAILURE, executeCommand("status", "--settings=" + settings));
    assertTrue(console.toString().contains("line 1"), console::toString);
    assertFalse(console.toString().contains("0123456789"), console::toString);
  }

  private int executeCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(console, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}
