package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.Processor;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClusterValueTest {
  public record Cell(long value) {}

  private static final String NAME = "mode";
  private static final int MEMBER_COUNT = 3;
  private static final Processor<Cell, Cell> READ_VALUE =
      Processor.of(
          "read_value",
          1,
          Cell.class,
          Cell.class,
          (context, _, result) -> result.set(new Cell(context.getClusterValue(NAME))));

  @TempDir Path directory;

  @Test
  void oneOfConcurrentWritersWins() {
    try (TestCluster cluster = startCluster()) {
      List<CompletableFuture<Boolean>> results =
          IntStream.range(0, MEMBER_COUNT)
              .mapToObj(index ->
                  CompletableFuture.supplyAsync(
                      () -> cluster.getMember(index).compareAndSetClusterValue(NAME, 0, index + 1),
                      Thread.ofPlatform()::start))
              .toList();
      assertEquals(1, results.stream().filter(CompletableFuture::join).count());
      Grid grid = cluster.getMember(0);
      assertTrue(results.get((int) grid.getClusterValue(NAME) - 1).join());
      assertFalse(grid.compareAndSetClusterValue(NAME, 0, 9));
      // Another member may have replaced that value already, so it proves no commit of this call.
      assertFalse(grid.compareAndSetClusterValue(NAME, 0, grid.getClusterValue(NAME)));
      assertThrows(IllegalArgumentException.class, () -> grid.compareAndSetClusterValue("", 0, 1));
    }
  }

  @Test
  void everyPrimaryHasValueAfterRestartOfAllMembers() {
    try (TestCluster cluster = startCluster()) {
      assertTrue(cluster.getMember(0).compareAndSetClusterValue(NAME, 0, -7));
      IntStream.range(0, MEMBER_COUNT).forEach(cluster::crash);
      cluster.restartStoppedMembers();
      for (long key = 0; key < 20; key++) {
        assertEquals(
            -7,
            cluster.getMember(1).update(READ_VALUE, key, new Cell(0)).getValueOrThrow().value());
      }
    }
  }

  private TestCluster startCluster() {
    return TestCluster.start(directory, MEMBER_COUNT, builder -> builder.addProcessor(READ_VALUE));
  }
}
