package io.stategrid.testkit.application;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.ChangeListener;
import io.stategrid.GridConfig;
import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.RowHandler;
import io.stategrid.Table;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The model and the shared methods of the tests in which an application misuses its member. */
final class Counters {
  record Count(long value, String text) {
    Count(long value) {
      this(value, "");
    }
  }

  static final Table<Count> COUNTS = Table.of("counts", Count.class);
  static final Table<Count> REMOTE_COUNTS = Table.ofReplicasOnly("remote", Count.class);
  static final LongField<Count> VALUE = COUNTS.getSchema().getLongField("value");

  /** Adds its argument to the row with key 0, and returns the sum. */
  static final Processor<Count, Count> ADD =
      Processor.of(
          "add",
          1,
          Count.class,
          Count.class,
          (context, amount, result) -> {
            Row<Count> row = context.getRow(COUNTS, 0);
            row.setLong(VALUE, row.getLong(VALUE) + amount.getLong(VALUE));
            result.set(row.get());
          });

  private Counters() {}

  /** Configures the only member of a cluster. */
  static GridConfig.Builder createConfig(Path directory) {
    List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(1);
    return GridConfig.builder()
        .setBindAddress(addresses.getFirst())
        .setSeeds(addresses)
        .setDataDirectory(directory.resolve("data"))
        .setSharedMemoryDirectory(directory)
        .setInitialHostCount(1)
        .setRequiredBackups(0)
        .setPartitionCount(4)
        .setReadTimeout(Duration.ofMinutes(1))
        .addTable(COUNTS)
        .addTable(REMOTE_COUNTS)
        .addProcessor(ADD);
  }

  static EmbeddedGrid startMember(GridConfig config) {
    return startMember(config, Platforms.openNative(config));
  }

  /** Starts that member and creates its cluster. */
  static EmbeddedGrid startMember(GridConfig config, Platform platform) {
    EmbeddedGrid grid = EmbeddedGrid.start(config, platform);
    grid.requestCreation();
    grid.awaitReady();
    return grid;
  }

  /** Runs {@code mainClass} in a JVM of its own, and asserts that it succeeds. */
  static void runJvm(Class<?> mainClass, Path directory, String jvmOption) throws Exception {
    ProcessBuilder builder = TestProcesses.createJvm(mainClass, directory);
    builder.command().add(1, jvmOption);
    runProcess(builder);
  }

  /** Runs a process, and asserts that it succeeds. */
  static void runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.start();
    try {
      assertEquals(0, process.waitFor());
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Runs {@code task} on a new thread. */
  static <T> CompletableFuture<T> startThread(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            result.complete(task.call());
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Polls {@code condition}. The test's timeout ends the wait, through an interrupt. */
  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (Thread.currentThread().isInterrupted()) {
        throw new AssertionError("the condition did not hold within the test's timeout");
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Returns a listener that passes snapshot rows and changes to {@code handler}. */
  static ChangeListener<Count> createListener(RowHandler<Count> handler) {
    return new ChangeListener<>() {
      @Override
      public void onSnapshotRow(long routingKey, Row<Count> row) {
        handler.onRow(routingKey, row);
      }

      @Override
      public void onChange(long routingKey, Row<Count> row) {
        handler.onRow(routingKey, row);
      }

      @Override
      public void onOverflow(int partitionId) {
        throw new AssertionError("partitionId=" + partitionId + " has overflowed");
      }
    };
  }
}
