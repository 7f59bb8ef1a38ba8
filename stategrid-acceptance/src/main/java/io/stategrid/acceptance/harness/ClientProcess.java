package io.stategrid.acceptance.harness;

import io.stategrid.acceptance.client.Client;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One start of a {@link Client} in a JVM of its own. */
final class ClientProcess {
  private final Path outputDirectory;
  private final int clientId;
  private final Process process;

  ClientProcess(Path outputDirectory, int clientId, int compilerLevel, List<String> arguments)
      throws IOException {
    this.outputDirectory = outputDirectory;
    this.clientId = clientId;
    List<String> command = createJavaCommand(compilerLevel);
    command.add("-XX:ErrorFile=" + outputDirectory.resolve(clientId + ".crash"));
    command.add(Client.class.getName());
    command.add(outputDirectory.toString());
    command.add(Integer.toString(clientId));
    command.addAll(arguments);
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(getLogFile().toFile())
            .start();
  }

  /** Returns the start of the command line of a JVM with this JVM's class path. */
  static List<String> createJavaCommand(int compilerLevel) {
    return new ArrayList<>(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-XX:TieredStopAtLevel=" + compilerLevel,
            "-Djava.util.logging.SimpleFormatter.format=%1$tT.%1$tL %4$s %5$s%6$s%n",
            "-cp",
            System.getProperty("java.class.path")));
  }

  int getClientId() {
    return clientId;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Sends SIGKILL, and does not wait for the exit. */
  void killProcess() {
    process.destroyForcibly();
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }

  void sendCommand(Client.Command command) throws IOException {
    process.getOutputStream().write((command + "\n").getBytes(StandardCharsets.UTF_8));
    process.getOutputStream().flush();
  }

  String readLog() throws IOException {
    return Files.readString(getLogFile());
  }

  private Path getLogFile() {
    return outputDirectory.resolve(clientId + ".log");
  }

  boolean hasCompleted(Client.Command command) {
    return Files.exists(outputDirectory.resolve(clientId + "." + command));
  }
}
