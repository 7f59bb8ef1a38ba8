package io.stategrid.blackbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The client processes. Each host has its own loopback address and shared memory directory. */
final class Cluster {
  /** A member's address and directory, which successive processes use. */
  record Slot(int host, int index) {
    String getAddress() {
      return formatHostAddress(host) + ":" + (7400 + index);
    }
  }

  record Client(long processId, Process process) {}

  static final int HOST_COUNT = 4;
  static final List<Slot> SLOTS =
      IntStream.range(0, 9)
          .mapToObj(index -> new Slot(index % HOST_COUNT, index / HOST_COUNT))
          .toList();
  static final String SEEDS = "seeds=127.0.1.1:7400,127.0.1.2:7400,127.0.1.3:7400";

  final Path directory;
  private final List<String> settings;
  private final Map<Slot, Client> clients = new HashMap<>();
  private long lastProcessId;

  Cluster(Path directory, List<String> settings) {
    this.directory = directory;
    this.settings = settings;
  }

  static String formatHostAddress(int host) {
    return "127.0.1." + (host + 1);
  }

  static List<Slot> listSlots(int host) {
    return SLOTS.stream().filter(slot -> slot.host == host).toList();
  }

  long getLastProcessId() {
    return lastProcessId;
  }

  Client getClient(Slot slot) {
    return Objects.requireNonNull(clients.get(slot));
  }

  Path getHostDirectory(int host) {
    return directory.resolve("host-" + host);
  }

  Path getSharedMemoryDirectory(int host) {
    return Path.of("/dev/shm", "host-" + host);
  }

  List<String> createSettings(Slot slot) {
    runCommand("mkdir", "-p", getSharedMemoryDirectory(slot.host), getHostDirectory(slot.host));
    Stream<String> slotSettings =
        Stream.of(
            SEEDS,
            "host_name=host-" + slot.host,
            "bind_address=" + slot.getAddress(),
            "data_directory=" + getHostDirectory(slot.host).resolve("member-" + slot.index),
            "shared_memory_directory=" + getSharedMemoryDirectory(slot.host),
            "own_partitions=" + (slot.host < HOST_COUNT),
            "initial_host_count=" + HOST_COUNT,
            "partition_count=8");
    return Stream.concat(slotSettings, settings.stream()).toList();
  }

  void startClient(Slot slot) {
    long processId = ++lastProcessId;
    // Nine optimizing compilers would saturate a small machine.
    boolean isOptimized = processId % 8 == 1 || Runtime.getRuntime().availableProcessors() >= 12;
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-XX:TieredStopAtLevel=" + (isOptimized ? 4 : 1),
                ClientMain.class.getName(),
                directory.toString(),
                Long.toString(processId)));
    arguments.addAll(createSettings(slot));
    System.out.println("  processId=" + processId + " starts at " + slot.getAddress());
    clients.put(slot, new Client(processId, startJava(processId + ".log", arguments)));
  }

  /** Starts a command of {@code stategrid}. */
  Process startOperatorCommand(String... commandArguments) {
    List<String> arguments =
        new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "io.stategrid.cli.Main"));
    arguments.addAll(List.of(commandArguments));
    arguments.addAll(List.of("--set", SEEDS));
    return startJava(commandArguments[0] + ".log", arguments);
  }

  /** Returns whether each running client has created its file with this suffix. */
  boolean haveClientsReached(String suffix) {
    for (Client client : clients.values()) {
      if (!client.process.isAlive()) {
        throw new IllegalStateException("processId=" + client.processId + " has exited by itself");
      }
    }
    return clients.values().stream()
        .allMatch(client -> Files.exists(directory.resolve(client.processId + suffix)));
  }

  /** Returns whether the slot's process writes a shared copy, as its leader or its standby. */
  boolean isCopyWriter(Slot slot) {
    try {
      return Files.readAllLines(Path.of("/proc/" + getClient(slot).process.pid() + "/maps"))
          .stream()
          .anyMatch(line -> line.contains(" rw-s ") && line.contains(".copy"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void sendSignal(String signal, List<Slot> slots) {
    Stream<Long> pids = slots.stream().map(slot -> getClient(slot).process.pid());
    runCommand(Stream.concat(Stream.of("kill", "-" + signal), pids).toArray());
  }

  static void runCommand(Object... arguments) {
    List<String> command = Stream.of(arguments).map(Object::toString).toList();
    if (waitForExit(startProcess(new ProcessBuilder(command).inheritIO())) != 0) {
      throw new IllegalStateException("command=" + command + " has failed");
    }
  }

  static int waitForExit(Process process) {
    return process.onExit().join().exitValue();
  }

  private Process startJava(String logName, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx512m",
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(arguments);
    return startProcess(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(logName).toFile())));
  }

  private static Process startProcess(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
