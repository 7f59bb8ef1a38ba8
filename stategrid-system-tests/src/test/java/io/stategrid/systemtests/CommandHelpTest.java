package io.stategrid.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CommandHelpTest {
  @Test
  void everyCommandIsListedAndShowsItsHelp() {
    String commandList = Main.createCommandLine().getUsageMessage();
    for (CommandLine root : List.of(Main.createCommandLine(), SimulationMain.createCommandLine())) {
      for (String name : root.getSubcommands().keySet()) {
        StringWriter console = new StringWriter();
        assertEquals(0, root.setOut(new PrintWriter(console, true)).execute(name, "--help"));
        assertTrue(console.toString().contains("stategrid " + name), console::toString);
        assertTrue(commandList.contains("\n  " + name + " "), name);
      }
    }
  }
}
