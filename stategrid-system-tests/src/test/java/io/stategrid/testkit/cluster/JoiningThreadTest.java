package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.ThreadScheduling;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member does not inherit the scheduling of the thread that joins. */
class JoiningThreadTest {
  // Indexes in /proc/self/task/ID/stat, from the field after the thread's name.
  private static final int NICENESS_INDEX = 16;
  private static final int POLICY_INDEX = 38;

  private static final int SCHED_ATTR_LENGTH = 48;
  private static final int SCHED_BATCH = 3;

  @Test
  void memberHasTheCoresAndPolicyOfTheProcess(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, _ -> {})) {
      cluster.leave(0);
      Set<Integer> oldThreadIds = ThreadScheduling.listThreads().keySet();
      CompletableFuture<Grid> joined =
          CompletableFuture.supplyAsync(
              () -> {
                lowerAndPinCurrentThread();
                Grid grid = Grid.join(cluster.getConfig(0));
                assertEquals(1, ThreadScheduling.getAllowedCores().size());
                return grid;
              },
              Thread.ofPlatform()::start);

      try (Grid grid = joined.get()) {
        grid.getStatistics(); // The agent has its name once it runs.
        List<String> expected = readScheduling(ThreadScheduling.getCurrentThreadId());
        Map<Integer, String> threads = ThreadScheduling.listThreads();
        threads.keySet().removeAll(oldThreadIds);
        threads.values().removeIf(name -> !name.startsWith("stategrid-"));
        assertTrue(threads.containsValue(ThreadScheduling.AGENT_THREAD_NAME), threads::toString);
        for (Map.Entry<Integer, String> thread : threads.entrySet()) {
          try {
            assertEquals(expected, readScheduling(thread.getKey()), thread.getValue());
          } catch (NoSuchFileException _) {
            // The thread has ended.
          }
        }
      }
    }
  }

  @Test
  void tickIsChosenForTheCoresOfTheProcess(@TempDir Path directory) {
    GridConfig config =
        GridConfig.builder()
            .setBindAddress(TestProcesses.findFreeAddresses(1).getFirst())
            .setDataDirectory(directory.resolve("data"))
            .setSharedMemoryDirectory(directory)
            .build();
    long expectedTickUs = readInitialTickUs(config);
    long tickUs =
        CompletableFuture.supplyAsync(
                () -> {
                  lowerAndPinCurrentThread();
                  Runtime.getRuntime().availableProcessors(); // Fills the JVM's cache.
                  return readInitialTickUs(config);
                },
                Thread.ofPlatform()::start)
            .join();
    assertEquals(expectedTickUs, tickUs);
  }

  /** The member has no cluster, so neither a round trip nor other members affect its tick. */
  private static long readInitialTickUs(GridConfig config) {
    EmbeddedGrid grid = EmbeddedGrid.start(config, Platforms.openNative(config));
    try {
      return Objects.requireNonNull(grid.getStatistics().counters().get("tick_interval_us"));
    } finally {
      grid.halt();
    }
  }

  /** Only a privileged process can undo a higher niceness, so only root tests that. */
  private static void lowerAndPinCurrentThread() {
    int niceness = ThreadScheduling.getNiceness();
    if (CompletableFuture.supplyAsync(() -> canRaisePriority(niceness), Thread.ofPlatform()::start)
        .join()) {
      ThreadScheduling.setNiceness(0, niceness + 5);
    }
    ThreadScheduling.setAllowedCores(0, ThreadScheduling.getAllowedCores().subList(0, 1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_LENGTH, Long.BYTES);
      attributes.setAtIndex(ValueLayout.JAVA_INT, 1, SCHED_BATCH);
      attributes.setAtIndex(ValueLayout.JAVA_INT, 4, ThreadScheduling.getNiceness());
      new Libc().invoke(Libc.SystemCall.SCHED_SETATTR, 0, attributes.address(), 0, 0, 0);
    }
  }

  private static boolean canRaisePriority(int niceness) {
    ThreadScheduling.setNiceness(0, niceness + 5);
    ThreadScheduling.setNiceness(0, niceness);
    return ThreadScheduling.getNiceness() == niceness;
  }

  private static List<String> readScheduling(int threadId) throws IOException {
    Path task = Path.of("/proc/self/task/" + threadId);
    String stat = Files.readString(task.resolve("stat"));
    List<String> fields = List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1));
    return List.of(
        "niceness=" + fields.get(NICENESS_INDEX),
        "policy=" + fields.get(POLICY_INDEX),
        Files.readAllLines(task.resolve("status")).stream()
            .filter(line -> line.startsWith("Cpus_allowed_list"))
            .findFirst()
            .orElseThrow());
  }
}
