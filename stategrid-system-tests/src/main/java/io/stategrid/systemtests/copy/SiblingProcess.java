package io.stategrid.systemtests.copy;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;

/** A member without replicas in its own JVM, which is a first choice as the writer. */
final class SiblingProcess implements AutoCloseable {
  private final Process process;

  SiblingProcess(GridConfig seed) throws IOException {
    Path directory = seed.getDataDirectory().resolveSibling("sibling-" + System.nanoTime());
    ProcessBuilder builder =
        TestProcesses.createJvm(
            SiblingProcess.class,
            directory,
            seed.getSharedMemoryDirectory(),
            seed.getBindAddress().getPort(),
            seed.getPartitionCount(),
            seed.isStandbyCopy());
    builder.command().removeIf(option -> option.startsWith("-XX:"));
    process = builder.start();
  }

  /** Answers each line with the value of that counter, and leaves at the end of the input. */
  static void main(String[] arguments) {
    GridConfig config =
        SharedCopyHost.createBuilder(Path.of(arguments[0]), Path.of(arguments[1]))
            .addSeed("127.0.0.1:" + arguments[2])
            .set("partition_count", arguments[3])
            .set("standby_copy", arguments[4])
            .setOwnPartitions(false)
            .build();
    try (Grid grid = Grid.join(config)) {
      for (String name; (name = IO.readln()) != null; ) {
        IO.println(grid.getStatistics().counters().get(name));
      }
    }
  }

  /** Waits until the member has joined, and returns one of its counters. */
  long readCounter(String name) throws IOException {
    process.outputWriter().append(name).append('\n').flush();
    return Long.parseLong(
        Objects.requireNonNull(process.inputReader().readLine(), "the sibling has exited"));
  }

  /** Returns the CPU time of the agent thread, which the JIT compiler's does not blur. */
  Duration readAgentCpuTime() {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path task : tasks.toList()) {
        if (Files.readString(task.resolve("comm")).startsWith("stategrid-agent")) {
          return Duration.ofNanos(
              Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", 2)[0]));
        }
      }
      throw new IllegalStateException("pid=" + process.pid() + " has no agent thread");
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start();
    if (kill.waitFor() != 0) {
      throw new IOException("cannot send signal=" + name + " to pid=" + process.pid());
    }
  }

  void leave() throws IOException, InterruptedException {
    process.outputWriter().close();
    if (process.waitFor() != 0) {
      throw new IOException("the sibling has left with exitCode=" + process.exitValue());
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
