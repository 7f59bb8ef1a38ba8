package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processors that misuse the agent's real thread. */
class FaultyProcessorTest {
  enum Defect {
    NONE,
    RECURSE,
    EXHAUST_HEAP,
    INTERRUPT,
    BLOCK,
    BLOCK_UNINTERRUPTIBLY
  }

  record Request(Defect defect) {}

  record Count(long value) {}

  private static final long ROUTING_KEY = 1;
  private static final Table<Count> COUNTS = Table.of("counts", Count.class);

  private final Processor<Request, Count> increment =
      Processor.of("increment", 1, Request.class, Count.class, this::incrementCount);
  private final AtomicInteger blockedCallCount = new AtomicInteger();
  private final Semaphore testEnd = new Semaphore(0);
  private volatile boolean blocksNewCalls = true;
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            4,
            builder ->
                builder
                    .addTable(COUNTS)
                    .addProcessor(increment)
                    .setLeaseDuration(Duration.ofMillis(500))
                    .setUpdateTimeout(Duration.ofSeconds(60)));
  }

  @AfterEach
  void stopCluster() {
    testEnd.release(100);
    cluster.close();
  }

  @Test
  void errorsAndInterruptsAffectNoOtherCall() {
    Grid grid = cluster.getMember(0);
    List<Defect> defects = List.of(Defect.RECURSE, Defect.EXHAUST_HEAP, Defect.INTERRUPT);
    List<CompletableFuture<UpdateResult<Count>>> calls = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      calls.add(submit(grid, defects.get(i % 3)));
      calls.add(submit(grid, Defect.NONE));
    }
    long expected = 0;
    for (int i = 0; i < 30; i++) {
      UpdateResult<Count> result = calls.get(2 * i).join();
      if (defects.get(i % 3) == Defect.INTERRUPT) {
        assertEquals(new Count(++expected), result.value(), result.error());
      } else {
        assertEquals(Outcome.REJECTED, result.outcome());
        assertTrue(
            result.error().contains(i % 3 == 0 ? "StackOverflowError" : "OutOfMemoryError"),
            result.error());
      }
      result = calls.get(2 * i + 1).join();
      assertEquals(new Count(++expected), result.value(), result.error());
    }
  }

  @Test
  void blockedCallIsInterruptedAndItsMemberRecovers() throws Exception {
    Grid primary = cluster.getMember(cluster.findPrimaryIndex(ROUTING_KEY));
    assertCallIsCancelledOnce(primary, Defect.BLOCK);
    assertEquals(false, primary.getTermination().isDone());
  }

  @Test
  void callThatNeverReturnsEndsOnlyItsMember() throws Exception {
    int primaryIndex = blockPrimaryUntilFailure();
    try (Grid successor = Grid.join(cluster.getConfig(primaryIndex))) {
      assertEquals(new Count(2), successor.get(COUNTS, ROUTING_KEY, 0).value());
      UpdateResult<Count> repeat = submit(successor, Defect.BLOCK_UNINTERRUPTIBLY).join();
      assertEquals(Outcome.REJECTED, repeat.outcome(), repeat.error());
      assertEquals(1, blockedCallCount.get());

      blocksNewCalls = false;
      List<Grid> members =
          IntStream.range(0, 4)
              .mapToObj(index -> index == primaryIndex ? successor : cluster.getMember(index))
              .toList();
      GridAdmin.retireProcessor(cluster.getConfig(0), "increment");
      TestCluster.waitUntil(
          "the retirement",
          () -> members.stream().noneMatch(member -> member.isCallable(increment)));
      GridAdmin.reinstateProcessor(cluster.getConfig(0), "increment", 1);
      TestCluster.waitUntil("the reinstatement", () -> successor.isCallable(increment));
      assertEquals(new Count(3), submit(successor, Defect.BLOCK_UNINTERRUPTIBLY).join().value());
    }
  }

  @Test
  void runsIdenticalCallOnceFirstOneHasReturnedAfterItsMemberFailed() throws Exception {
    try (Grid successor = Grid.join(cluster.getConfig(blockPrimaryUntilFailure()))) {
      testEnd.release(2);
      TestCluster.waitUntil(
          "an identical call to be applied",
          () ->
              submit(successor, Defect.BLOCK_UNINTERRUPTIBLY).join().outcome() == Outcome.APPLIED);
      assertEquals(2, blockedCallCount.get());
    }
  }

  /** Returns the index of the failed member, whose call is still blocked. */
  private int blockPrimaryUntilFailure() throws Exception {
    int primaryIndex = cluster.findPrimaryIndex(ROUTING_KEY);
    var termination = cluster.getMember(primaryIndex).getTermination();
    assertCallIsCancelledOnce(
        cluster.getMember((primaryIndex + 1) % 4), Defect.BLOCK_UNINTERRUPTIBLY);
    assertEquals(TerminationCause.FAILED, termination.get(60, TimeUnit.SECONDS));
    return primaryIndex;
  }

  private void assertCallIsCancelledOnce(Grid caller, Defect defect) throws Exception {
    assertEquals(new Count(1), submit(caller, Defect.NONE).join().value());
    UpdateResult<Count> result = submit(caller, defect).get(60, TimeUnit.SECONDS);
    // A caller that was blocked itself may have been removed from the cluster meanwhile.
    assertTrue(
        result.outcome() == Outcome.UNKNOWN
            ? defect == Defect.BLOCK
            : result.error().contains("was cancelled"),
        result.toString());
    assertEquals(new Count(2), submit(caller, Defect.NONE).join().value());
    assertEquals(1, blockedCallCount.get());
  }

  private CompletableFuture<UpdateResult<Count>> submit(Grid grid, Defect defect) {
    return grid.updateAsync(increment, ROUTING_KEY, new Request(defect));
  }

  private void incrementCount(
      ProcessorContext context, Value<Request> request, Value<Count> result) {
    if (Thread.currentThread().isInterrupted()) {
      throw new IllegalStateException("the interrupt of an earlier call is still set");
    }
    Row<Count> row = context.getRow(COUNTS, 0);
    row.set(new Count(row.get().value() + 1));
    result.set(row.get());
    switch (request.get().defect()) {
      case NONE -> {}
      case RECURSE -> accessRowsRecursively(context, 0);
      case EXHAUST_HEAP -> result.set(new Count(new long[Integer.MAX_VALUE].length));
      case INTERRUPT -> Thread.currentThread().interrupt();
      case BLOCK -> blockUntilInterrupt();
      case BLOCK_UNINTERRUPTIBLY -> {
        blockedCallCount.incrementAndGet();
        if (blocksNewCalls) {
          testEnd.acquireUninterruptibly();
        }
      }
    }
  }

  /** Returns normally, so only the grid can know that the call is incomplete. */
  private void blockUntilInterrupt() {
    blockedCallCount.incrementAndGet();
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void accessRowsRecursively(ProcessorContext context, long depth) {
    if (depth >= 0) {
      context.getRow(COUNTS, depth % 1000).set(new Count(-1));
      accessRowsRecursively(context, depth + 1);
    }
  }
}
