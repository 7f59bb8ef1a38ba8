package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Application code can neither stop a member nor keep it from closing. */
class MemberLifecycleTest {
  record Flag(boolean isSet) {}

  private static final Flag NO_FLAG = new Flag(false);

  private static final Processor<Flag, Flag> INTERRUPT =
      Processor.of(
          "interrupt",
          1,
          Flag.class,
          Flag.class,
          (_, _, result) -> {
            result.set(new Flag(Thread.currentThread().isInterrupted()));
            Thread.currentThread().interrupt();
          });

  private static final Processor<Flag, Flag> THROW =
      Processor.of(
          "throw",
          1,
          Flag.class,
          Flag.class,
          (_, _, _) -> {
            throw new LazyMessageException(() -> "row=" + Integer.parseInt("absent"));
          });

  private static final class LazyMessageException extends RuntimeException {
    private final transient Supplier<String> message;

    LazyMessageException(Supplier<String> message) {
      this.message = message;
    }

    @Override
    public String getMessage() {
      return message.get();
    }
  }

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            3,
            builder ->
                builder
                    .addProcessor(INTERRUPT)
                    .addProcessor(THROW)
                    .setLeaveTimeout(Duration.ofSeconds(2)));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void exceptionWhoseMessageThrowsFailsOnlyItsCall() {
    UpdateResult<Flag> result = cluster.getMember(0).update(THROW, 1, NO_FLAG);
    assertEquals(Outcome.REJECTED, result.outcome());
    assertEquals(
        "processor throw version 1 failed: " + LazyMessageException.class.getName(),
        result.error());
  }

  @Test
  void interruptFlagOfProcessorIsCleared() {
    Grid grid = cluster.getMember(0);
    grid.update(INTERRUPT, 1, NO_FLAG);
    assertFalse(grid.update(INTERRUPT, 1, NO_FLAG).getValueOrThrow().isSet());
  }

  @Test
  void closingMemberRefusesNewUpdates() throws InterruptedException {
    Grid grid = cluster.getMember(0);
    cluster.crash(1);
    cluster.crash(2);
    // No update can commit, so the first one keeps the member closing until the leave timeout.
    CompletableFuture<UpdateResult<Flag>> firstResult = new CompletableFuture<>();
    var _ = grid.updateAsync(THROW, 1, NO_FLAG);
    Thread closer = Thread.ofPlatform().start(() -> cluster.leave(0));
    while (!firstResult.isDone()) {
      var _ = grid.updateAsync(THROW, 1, NO_FLAG).thenAccept(firstResult::complete);
      Thread.sleep(1);
    }
    closer.join();
    assertEquals(
        new UpdateResult<Flag>(Outcome.NOT_APPLIED, null, 0, "the member is closing"),
        firstResult.join());
    // No member has taken its replicas.
    assertEquals(TerminationCause.FAILED, grid.getTermination().join());
  }

  @Test
  void concurrentCloseDoesNotAbortTheHandover(@TempDir Path directory) {
    cluster.close();
    cluster =
        TestCluster.start(directory, 3, builder -> builder.setLeaveTimeout(Duration.ofSeconds(60)));
    Grid grid = cluster.getMember(cluster.findPrimaryIndex(1));
    Executor threadPerTask = Thread.ofPlatform()::start;
    CompletableFuture<Void> firstClose = CompletableFuture.runAsync(grid::close, threadPerTask);
    CompletableFuture<Void> secondClose = CompletableFuture.runAsync(grid::close, threadPerTask);
    CompletableFuture.allOf(firstClose, secondClose).join();

    assertEquals(TerminationCause.CLOSED, grid.getTermination().join());
    ClusterStatus lastStatus = grid.getClusterStatus();
    lastStatus
        .partitions()
        .forEach(
            partition -> assertNotEquals(lastStatus.localMemberId(), partition.primaryMemberId()));
  }

  @Test
  void leaveThatTimesOutEndsAsFailed() {
    cluster.crash(0);
    cluster.reconfigure(
        0,
        builder ->
            builder
                .addProcessor(INTERRUPT)
                .addProcessor(THROW)
                .setLeaveTimeout(Duration.ofMillis(1)));
    cluster.restartStoppedMembers();
    Grid grid = cluster.getMember(0);

    cluster.leave(0);

    assertEquals(TerminationCause.FAILED, grid.getTermination().join());
  }

  @Test
  void refusedDataDirectoryLeavesNoThread() {
    cluster.crash(0);
    GridConfig config = cluster.getConfig(0).toBuilder().setPartitionCount(1).build();
    long expectedCount = countPagePopulators();
    assertThrows(GridException.class, () -> Grid.join(config));
    assertEquals(expectedCount, countPagePopulators());
  }

  private static long countPagePopulators() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("stategrid-page-populator"))
        .count();
  }
}
