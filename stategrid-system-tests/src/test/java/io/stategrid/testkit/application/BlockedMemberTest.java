package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.ADD;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.REMOTE_COUNTS;
import static io.stategrid.testkit.application.Counters.createListener;
import static io.stategrid.testkit.application.Counters.startThread;
import static io.stategrid.testkit.application.Counters.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.MemberStatistics;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.VersionToken;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every call ends, with a truthful outcome, while a processor blocks the agent thread. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BlockedMemberTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

  /** The ways in which an application completes a future itself. */
  private static final List<Consumer<CompletableFuture<ReadStatus>>> COMPLETIONS =
      List.of(
          future -> future.orTimeout(1, TimeUnit.NANOSECONDS).exceptionally(_ -> null).join(),
          future -> future.completeOnTimeout(ReadStatus.STALE, 1, TimeUnit.NANOSECONDS).join(),
          future -> future.completeAsync(() -> ReadStatus.STALE).join(),
          future -> future.cancel(false),
          future -> future.complete(ReadStatus.STALE),
          future -> future.completeExceptionally(new TimeoutException()),
          future -> future.obtrudeValue(ReadStatus.STALE),
          future -> future.obtrudeException(new TimeoutException()));

  private final Semaphore entered = new Semaphore(0);
  private final Semaphore released = new Semaphore(0);

  private final Processor<Count, Count> block =
      Processor.of(
          "block",
          1,
          Count.class,
          Count.class,
          (_, _, _) -> {
            entered.release();
            released.acquireUninterruptibly();
          });

  @TempDir private Path directory;
  private GridConfig config;
  private Platform platform;
  private EmbeddedGrid grid;

  @AfterEach
  void stopMember() {
    released.release(1000);
    grid.halt();
  }

  @Test
  void callsEndAtTheirTimeoutAndWithdrawnUpdatesNeverApply() {
    startMember(SHORT_TIMEOUT);
    CompletableFuture<UpdateResult<Count>> blocked = blockAgent();
    CompletableFuture<UpdateResult<Count>> update = grid.updateAsync(ADD, 1, new Count(1));
    CompletableFuture<ReadStatus> read = grid.readAsync(1, REMOTE_COUNTS.newRow());

    assertEquals(Outcome.NOT_APPLIED, grid.update(ADD, 1, new Count(1)).outcome());
    assertEquals(ReadStatus.UNAVAILABLE, grid.get(COUNTS, 1, 0).status());
    assertFalse(grid.awaitVersion(new VersionToken(1, 1000)));
    assertThrows(GridException.class, () -> grid.scan(1, COUNTS));
    assertEquals(Outcome.NOT_APPLIED, update.join().outcome());
    assertEquals(ReadStatus.UNAVAILABLE, read.join());
    assertEquals(Outcome.UNKNOWN, blocked.join().outcome());

    released.release();
    waitUntil(() -> grid.update(ADD, 1, new Count(0)).outcome() == Outcome.APPLIED);
    waitUntil(() -> grid.get(COUNTS, 1, 0).status() == ReadStatus.PRESENT);
    assertEquals(0, grid.get(COUNTS, 1, 0).getValueOrThrow().value());
  }

  @Test
  void interruptEndsEachBlockingCallAndStaysSet() {
    startMember(LONG_TIMEOUT);
    assertEquals(
        Outcome.UNKNOWN,
        interruptCall(entered::tryAcquire, () -> grid.update(block, 0, new Count(0))).outcome());
    waitUntil(() -> grid.tryRead(1, COUNTS.newRow()) == ReadStatus.STALE);

    assertEquals(
        Outcome.NOT_APPLIED, interruptCall(() -> grid.put(COUNTS, 1, 0, new Count(1))).outcome());
    assertEquals(ReadStatus.UNAVAILABLE, interruptCall(() -> grid.get(COUNTS, 1, 0)).status());
    assertFalse(interruptCall(() -> grid.awaitVersion(new VersionToken(1, 1000))));
    interruptCall(() -> assertThrows(GridException.class, () -> grid.scan(1, COUNTS)));
    interruptCall(() -> {
      grid.close();
      return true;
    });

    released.release(); // The close has continued without its caller.
    assertTrue(grid.getTermination().join() != TerminationCause.FAILED);
  }

  @Test
  void interruptEndsJoinAndReleasesTheDirectory() {
    config = createConfig(LONG_TIMEOUT);
    GridException failure =
        interruptCall(() -> assertThrows(GridException.class, () -> Grid.join(config)));
    assertTrue(failure.toString().contains("interrupted"), failure::toString);
    startMember(LONG_TIMEOUT);
  }

  @Test
  void lateAnswerNeverReachesRowThatTheApplicationHasTakenBack() {
    startMember(LONG_TIMEOUT);
    grid.put(REMOTE_COUNTS, 1, 1, new Count(1));
    var _ = blockAgent();
    List<Row<Count>> rows =
        Stream.generate(() -> REMOTE_COUNTS.newRow().setKey(1))
            .limit(COMPLETIONS.size() + 1)
            .toList();
    for (int index = 0; index < COMPLETIONS.size(); index++) {
      COMPLETIONS.get(index).accept(grid.readAsync(1, rows.get(index)));
    }
    assertEquals(ReadStatus.UNAVAILABLE, interruptCall(() -> grid.read(1, rows.getLast())));
    Row<Count> reusedRow = REMOTE_COUNTS.newRow().setKey(1);
    CompletableFuture<ReadStatus> abandoned = grid.readAsync(1, reusedRow);
    reusedRow.setKey(2).set(new Count(2));
    Row<Count> awaitedRow = REMOTE_COUNTS.newRow().setKey(1);
    CompletableFuture<ReadStatus> awaited = grid.readAsync(1, awaitedRow);

    released.release();
    assertEquals(ReadStatus.PRESENT, awaited.join());
    assertEquals(new Count(1), awaitedRow.get());
    assertInstanceOf(
        IllegalStateException.class,
        assertThrows(CompletionException.class, abandoned::join).getCause());
    grid.close(); // No callback is left.
    assertEquals(2, reusedRow.getLongKey());
    assertEquals(new Count(2), reusedRow.get());
    rows.forEach(row -> assertThrows(IllegalStateException.class, row::get));
  }

  @Test
  void statisticsNameTheBlockedAgentAndCountStaleReads() {
    startMember(LONG_TIMEOUT);
    var _ = blockAgent();
    long staleCount = grid.getStatistics().getStaleReadCount();
    assertEquals(ReadStatus.STALE, grid.tryRead(1, COUNTS.newRow()));
    assertEquals(ReadStatus.STALE, grid.tryRead(1, new Row<?>[] {COUNTS.newRow()}));

    MemberStatistics statistics = grid.getStatistics();
    assertEquals(staleCount + 2, statistics.getStaleReadCount());
    assertEquals(0, statistics.readablePartitionCount());
    assertEquals(MemberProblem.Kind.AGENT_BLOCKED, statistics.problems().getFirst().kind());
    released.release();
    waitUntil(() -> grid.getStatistics().readablePartitionCount() == config.getPartitionCount());
  }

  @Test
  void closeEndsAtTheLeaveTimeout() {
    startMember(SHORT_TIMEOUT);
    var _ = blockAgent();
    grid.close();
    assertEquals(TerminationCause.FAILED, grid.getTermination().join());
  }

  @Test
  void failureOfAnotherThreadEndsEveryOutstandingCall() {
    startMember(LONG_TIMEOUT);
    UpdateSession session = grid.openSession(2);
    Subscription<Count> subscription = grid.subscribe(COUNTS, 1, 1 << 20);
    CompletableFuture<UpdateResult<Count>> blocked = blockAgent();
    assertTrue(session.tryPut(1, COUNTS.newRow(), 1));
    CompletableFuture<UpdateResult<Count>> update =
        startThread(() -> grid.update(ADD, 1, new Count(1)));
    CompletableFuture<ReadStatus> read = grid.readAsync(1, REMOTE_COUNTS.newRow());

    platform.failureLatch().report(new IllegalStateException("a disk thread has died"));

    assertEquals(TerminationCause.FAILED, grid.getTermination().join());
    assertEquals(Outcome.UNKNOWN, blocked.join().outcome());
    assertEquals(Outcome.NOT_APPLIED, update.join().outcome());
    assertEquals(ReadStatus.UNAVAILABLE, read.join());
    assertEquals(Outcome.NOT_APPLIED, grid.putAsync(COUNTS, 1, 0, new Count(1)).join().outcome());
    assertThrows(GridException.class, grid::getStatistics);
    assertThrows(
        GridException.class,
        () -> waitUntil(() -> subscription.poll(createListener((_, _) -> {})) < 0));
    assertTrue(session.tryPut(1, COUNTS.newRow(), 2));
    Map<Long, Outcome> outcomes = new HashMap<>();
    assertEquals(
        2,
        session.poll(
            completion -> outcomes.put(completion.getCorrelationId(), completion.getOutcome())));
    assertEquals(Map.of(1L, Outcome.UNKNOWN, 2L, Outcome.NOT_APPLIED), outcomes);
  }

  private GridConfig createConfig(Duration timeout) {
    return Counters.createConfig(directory)
        .addProcessor(block)
        .setUpdateTimeout(timeout)
        .setReadTimeout(timeout)
        .setLeaveTimeout(timeout)
        .build();
  }

  private void startMember(Duration timeout) {
    config = createConfig(timeout);
    platform = Platforms.openNative(config);
    grid = Counters.startMember(config, platform);
  }

  /** Returns the future of the blocking call, once the local copy is stale. */
  private CompletableFuture<UpdateResult<Count>> blockAgent() {
    CompletableFuture<UpdateResult<Count>> future = grid.updateAsync(block, 0, new Count(0));
    waitUntil(() ->
        entered.availablePermits() > 0
            || (future.isDone() && future.join().outcome() == Outcome.NOT_APPLIED));
    if (!entered.tryAcquire()) {
      return blockAgent(); // On a busy machine, the update can time out before it runs.
    }
    waitUntil(() -> grid.tryRead(1, COUNTS.newRow()) == ReadStatus.STALE);
    return future;
  }

  private static <T> T interruptCall(Supplier<T> call) {
    return interruptCall(() -> true, call);
  }

  /** Runs {@code call} on another thread, and interrupts it once it waits and {@code isDue}. */
  private static <T> T interruptCall(BooleanSupplier isDue, Supplier<T> call) {
    CompletableFuture<Thread> caller = new CompletableFuture<>();
    CompletableFuture<T> result =
        startThread(() -> {
          caller.complete(Thread.currentThread());
          T value = call.get();
          assertTrue(Thread.interrupted());
          return value;
        });
    waitUntil(isDue);
    waitUntil(() -> caller.join().getState() != Thread.State.RUNNABLE);
    caller.join().interrupt();
    return result.join();
  }
}
