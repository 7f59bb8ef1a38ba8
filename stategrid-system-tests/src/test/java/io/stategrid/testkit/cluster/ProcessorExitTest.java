package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.internal.config.SettingParser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A processor that calls {@link System#exit} in a member with its own JVM, and only there. */
final class ProcessorExitTest {
  record Empty() {}

  private static final int EXIT_STATUS = 42;

  /** Keeps the primary through the pauses of a busy machine. */
  private static final Duration LEASE_DURATION = Duration.ofSeconds(1);

  @Test
  @Timeout(180)
  void callThatEndedItsPrimaryDoesNotRunOnTheNext(@TempDir Path directory) throws Exception {
    Processor<Empty, Empty> harmless = createProcessor(() -> {});
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            3,
            builder -> builder.addProcessor(harmless).setLeaseDuration(LEASE_DURATION))) {
      Grid grid = cluster.getMember(0);
      Process process =
          TestProcesses.createJvm(
                  ProcessorExitTest.class,
                  directory,
                  SettingParser.formatAddress(TestProcesses.findFreeAddresses(1).getFirst()),
                  SettingParser.formatAddress(cluster.getConfig(0).getBindAddress()))
              .start();
      try {
        long memberId = Long.parseLong(process.inputReader().readLine());
        // Partitions move until the shares are equal, so the call may first reach another primary.
        Outcome outcome = Outcome.APPLIED;
        while (outcome == Outcome.APPLIED && process.isAlive()) {
          OptionalLong routingKey = findRoutingKey(grid, memberId);
          Thread.sleep(20);
          if (routingKey.isPresent()) {
            outcome = grid.update(harmless, routingKey.getAsLong(), new Empty()).outcome();
          }
        }
        assertEquals(Outcome.REJECTED, outcome);
        assertEquals(EXIT_STATUS, process.waitFor());
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    Grid grid =
        Grid.join(
            GridConfig.builder()
                .setClusterName("test-cluster")
                .setHostName("exiting")
                .setBindAddress(arguments[1])
                .addSeed(arguments[2])
                .setPartitionCount(8)
                .setLeaseDuration(LEASE_DURATION)
                .setDataDirectory(directory.resolve("exiting"))
                .setSharedMemoryDirectory(directory)
                .addProcessor(createProcessor(() -> System.exit(EXIT_STATUS)))
                .build());
    IO.println(grid.getClusterStatus().localMemberId());
    grid.getTermination().join();
  }

  private static Processor<Empty, Empty> createProcessor(Runnable action) {
    return Processor.of("exit", 1, Empty.class, Empty.class, (_, _, _) -> action.run());
  }

  private static OptionalLong findRoutingKey(Grid grid, long primaryMemberId) {
    ClusterStatus status = grid.getClusterStatus();
    return LongStream.range(0, 100)
        .filter(key ->
            status.partitions().get(grid.getPartitionId(key)).primaryMemberId() == primaryMemberId)
        .findFirst();
  }
}
