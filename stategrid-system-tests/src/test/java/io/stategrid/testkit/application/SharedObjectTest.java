package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.ADD;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.REMOTE_COUNTS;
import static io.stategrid.testkit.application.Counters.VALUE;
import static io.stategrid.testkit.application.Counters.createListener;
import static io.stategrid.testkit.application.Counters.startThread;
import static io.stategrid.testkit.application.Counters.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.ChangeListener;
import io.stategrid.Completion;
import io.stategrid.CompletionHandler;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.RowHandler;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.testkit.application.Counters.Count;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reusable object that is shared between threads, or kept after its call, works or throws. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("ThreadPriorityCheck") // Spinning threads must share 2 cores.
final class SharedObjectTest {
  private static final long ROUTING_KEY = 100;
  private static final int KEY_COUNT = 4;
  private static final int RACE_COUNT = 200;
  private static final int CALLS_PER_RACE = 500;

  /** What a processor has kept from its last call. */
  private record Kept(
      ProcessorContext context, Value<Count> amount, Value<Count> result, Row<Count> row) {}

  private final AtomicReference<Kept> kept = new AtomicReference<>();
  private final AtomicReference<Consumer<Kept>> misuse = new AtomicReference<>();
  private final AtomicLong lastRoutingKey = new AtomicLong(1000);

  private final Processor<Count, Count> keep =
      Processor.of(
          "keep",
          1,
          Count.class,
          Count.class,
          (context, amount, result) -> {
            Row<Count> row = context.getRow(COUNTS, amount.getLong(VALUE));
            Kept previous = kept.getAndSet(new Kept(context, amount, result, row));
            misuse.get().accept(previous);
          });

  private final Processor<Count, Count> keepReused =
      Processor.of("keep_reused", 1, Count.class, Count.class, keep.getFunction())
          .withReusedHandles();

  private EmbeddedGrid grid;

  @BeforeAll
  void startMember(@TempDir Path directory) {
    grid =
        Counters.startMember(
            Counters.createConfig(directory).addProcessor(keep).addProcessor(keepReused).build());
    for (int key = 0; key < KEY_COUNT; key++) {
      grid.put(COUNTS, ROUTING_KEY, key, createCount(key));
      grid.put(COUNTS, ROUTING_KEY + 1 + key, 0, createCount(key));
      grid.put(REMOTE_COUNTS, ROUTING_KEY, key, createCount(key));
    }
  }

  @AfterAll
  void stopMember() {
    grid.halt();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionThatTwoThreadsShareAppliesEachUpdateOnce(boolean doBothSubmit) {
    int updateCount = 50_000;
    long routingKey = lastRoutingKey.incrementAndGet();
    UpdateSession session = grid.openSession(1024);
    Set<Long> appliedIds = ConcurrentHashMap.newKeySet();
    CompletionHandler handler =
        completion -> {
          assertEquals(Outcome.APPLIED, completion.getOutcome());
          assertTrue(appliedIds.add(completion.getCorrelationId()));
        };
    int submitterCount = doBothSubmit ? 2 : 1;
    runThreads(
        2,
        threadIndex -> {
          Value<Count> amount = ADD.getArgumentSchema().newValue();
          amount.setLong(VALUE, 1);
          long id = threadIndex < submitterCount ? threadIndex : updateCount;
          while (appliedIds.size() < updateCount) {
            if (id < updateCount && session.trySubmit(ADD, routingKey, amount, id)) {
              id += submitterCount;
            } else if ((threadIndex == 0 && !doBothSubmit) || session.poll(handler) == 0) {
              Thread.yield();
            }
          }
        });
    assertEquals(updateCount, grid.get(COUNTS, routingKey, 0).getValueOrThrow().value());
    assertEquals(0, session.getInFlightCount());
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "routingKey", "forwarded", "future"})
  void rowThatThreadsShareNeverShowsAnotherRow(String mode) {
    for (int race = 0; race < RACE_COUNT; race++) {
      Row<Count> row = (mode.endsWith("ey") ? COUNTS : REMOTE_COUNTS).newRow();
      raceUntilRefused(key -> {
        ReadStatus status =
            switch (mode) {
              case "routingKey" -> grid.read(ROUTING_KEY + 1 + key, row);
              case "future" -> grid.readAsync(ROUTING_KEY, row.setKey(key)).join();
              default -> grid.read(ROUTING_KEY, row.setKey(key));
            };
        assertEquals(ReadStatus.PRESENT, status);
        assertEquals(createCount(key), row.get());
      });
    }
  }

  @Test
  void argumentsThatThreadsShareNeverReachAnotherUpdate() {
    for (int race = 0; race < RACE_COUNT; race++) {
      Value<Count> amount = ADD.getArgumentSchema().newValue();
      long firstRoutingKey = lastRoutingKey.getAndAdd(2) + 1;
      List<UpdateSession> sessions =
          Stream.generate(() -> grid.openSession(CALLS_PER_RACE)).limit(2).toList();
      raceUntilRefused(index -> {
        amount.setLong(VALUE, index + 1);
        sessions.get(index).trySubmit(ADD, firstRoutingKey + index, amount, 0);
      });
      for (int index = 0; index < 2; index++) {
        long expected = (index + 1L) * sessions.get(index).getInFlightCount();
        pollAll(sessions.get(index), _ -> {});
        Row<Count> sum = COUNTS.newRow();
        grid.read(firstRoutingKey + index, sum);
        assertEquals(expected, sum.getLong(VALUE));
      }
    }
  }

  @Test
  void rowCanBeReusedWhileItsAbandonedReadCompletes() {
    Row<Count> row = REMOTE_COUNTS.newRow();
    Count expected = createCount(1);
    for (int round = 0; round < RACE_COUNT; round++) {
      CompletableFuture<ReadStatus> abandoned = grid.readAsync(ROUTING_KEY, row.setKey(3));
      for (int spinCount = round * round; spinCount > 0 && !abandoned.isDone(); spinCount--) {
        Thread.onSpinWait();
      }
      do {
        row.setKey(1).set(expected);
        assertEquals(expected, row.get());
      } while (!abandoned.isDone());
      assertEquals(expected, row.get());
    }
  }

  @Test
  void rowMayOccurTwiceInOneRead() {
    for (Table<Count> table : List.of(COUNTS, REMOTE_COUNTS)) {
      Row<Count> row = table.newRow();
      assertEquals(ReadStatus.PRESENT, grid.read(ROUTING_KEY, row.setKey(1), row));
      assertEquals(createCount(1), row.get());
      assertEquals(ReadStatus.PRESENT, grid.readAsync(ROUTING_KEY, row.setKey(2), row).join());
      assertEquals(createCount(2), row.get());
    }
  }

  @Test
  void scanRowCanBeReadIntoDuringItsCall() {
    List<Long> values = new ArrayList<>();
    Row<Count> remoteRow = REMOTE_COUNTS.newRow();
    grid.scan(ROUTING_KEY + 2, COUNTS)
        .forEachRow(
            COUNTS,
            (_, row) -> {
              for (int key = 2; key < KEY_COUNT; key++) {
                grid.read(ROUTING_KEY, row.setKey(key), remoteRow); // This one has it forwarded.
                values.add(row.getLong(VALUE));
              }
            });
    assertEquals(List.of(2L, 3L), values);
  }

  @Test
  void objectsCanBeHandedBetweenThreads() {
    Row<Count> row = COUNTS.newRow();
    Value<Count> amount = ADD.getArgumentSchema().newValue();
    UpdateSession session = grid.openSession(1);
    long routingKey = lastRoutingKey.incrementAndGet();
    try (ExecutorService first = Executors.newSingleThreadExecutor();
        ExecutorService second = Executors.newSingleThreadExecutor()) {
      // The bits of the round choose the thread of each step.
      for (int round = 0; round < 128; round++) {
        int key = round % KEY_COUNT;
        List<Runnable> steps =
            List.of(
                () -> row.setKey(key),
                () -> assertEquals(ReadStatus.PRESENT, grid.read(ROUTING_KEY, row)),
                () -> assertEquals(createCount(key), row.get()),
                () -> amount.set(new Count(1)),
                () -> amount.setLong(VALUE, amount.getLong(VALUE) + 1),
                () -> assertTrue(session.trySubmit(ADD, routingKey, amount, 0)),
                () -> pollAll(session, _ -> {}));
        for (int step = 0; step < steps.size(); step++) {
          CompletableFuture.runAsync(steps.get(step), (round >> step & 1) == 0 ? first : second)
              .join();
        }
      }
    }
    assertEquals(2 * 128, grid.get(COUNTS, routingKey, 0).getValueOrThrow().value());
  }

  @Test
  void checksAllocateNothingAlsoAfterHandover() {
    Row<Count> row = COUNTS.newRow();
    startThread(() -> row.setKey(0)).join();
    Value<Count> amount = ADD.getArgumentSchema().newValue();
    UpdateSession session = grid.openSession(64);
    Completion completion = session.newCompletion();
    long routingKey = lastRoutingKey.incrementAndGet();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    // The first rounds load classes and grow the buffers, and compilations allocate too.
    waitUntil(() -> {
      long startCount = threads.getCurrentThreadAllocatedBytes();
      for (int count = 0; count < 256; ) {
        for (; session.poll(completion); count++) {
          if (completion.hasResult()) {
            completion.copyResultTo(amount);
          }
        }
        amount.setLong(VALUE, 0);
        row.setKey(0).setLong(VALUE, 0);
        session.trySubmit(ADD, routingKey, amount, 0);
        session.tryPut(routingKey, row, 0);
      }
      return threads.getCurrentThreadAllocatedBytes() == startCount;
    });
  }

  @Test
  void unchangedValueCanBeReadByManyThreadsAtOnce() {
    Value<Count> amount = ADD.getArgumentSchema().newValue();
    amount.set(createCount(1));
    long routingKey = lastRoutingKey.incrementAndGet();
    runThreads(
        3,
        _ -> {
          UpdateSession session = grid.openSession(1000);
          while (session.getInFlightCount() < 1000) {
            assertEquals(createCount(1), amount.get());
            session.trySubmit(ADD, routingKey, amount, 0);
          }
          pollAll(session, _ -> {});
        });
    assertEquals(3000, grid.get(COUNTS, routingKey, 0).getValueOrThrow().value());
  }

  @Test
  void subscriptionThatTwoThreadsPollDeliversEachChangeOnce() {
    int changeCount = 5000;
    long routingKey = lastRoutingKey.incrementAndGet();
    AtomicLong lastValue = new AtomicLong();
    ChangeListener<Count> listener =
        createListener((_, row) -> assertEquals(lastValue.incrementAndGet(), row.getLong(VALUE)));
    try (Subscription<Count> subscription = grid.subscribe(COUNTS, routingKey, 1 << 20)) {
      waitUntil(() -> subscription.poll(listener) >= 0 && subscription.hasAllSnapshots());
      for (int i = 0; i < changeCount; i++) {
        var _ = grid.updateAsync(ADD, routingKey, new Count(1));
      }
      runThreads(
          2,
          _ -> {
            while (lastValue.get() < changeCount) {
              try {
                subscription.poll(listener);
              } catch (IllegalStateException refusal) {
                assertTrue(refusal.toString().endsWith("is being polled"), refusal::toString);
              }
            }
          });
    }
  }

  @Test
  void resultIsNotCopiedToValueOfAnotherType() {
    record Price(double price) {}
    Value<Price> price = Table.of("prices", Price.class).getSchema().newValue();
    UpdateSession session = grid.openSession(1);
    session.trySubmit(ADD, lastRoutingKey.incrementAndGet(), ADD.getArgumentSchema().newValue(), 0);
    pollAll(
        session,
        completion ->
            assertThrows(IllegalArgumentException.class, () -> completion.copyResultTo(price)));
  }

  @Test
  void keptScanRowsAndListenerRowsThrow() {
    List<Row<Count>> rows = new ArrayList<>();
    RowHandler<Count> handler =
        (_, row) -> {
          rows.forEach(old -> assertThrows(IllegalStateException.class, old::get));
          CompletionException failure =
              assertThrows(CompletionException.class, startThread(row::get)::join);
          assertInstanceOf(IllegalStateException.class, failure.getCause());
          assertEquals(createCount((int) row.getLongKey()), row.get());
          rows.add(row);
        };
    grid.scan(ROUTING_KEY, COUNTS).forEachRow(COUNTS, handler);
    try (Subscription<Count> subscription = grid.subscribe(COUNTS, ROUTING_KEY, 1 << 20)) {
      waitUntil(
          () -> subscription.poll(createListener(handler)) >= 0 && subscription.hasAllSnapshots());
      grid.put(COUNTS, ROUTING_KEY, 1, createCount(1));
      waitUntil(() -> subscription.poll(createListener(handler)) > 0);
    }
    assertEquals(2 * KEY_COUNT + 1, rows.size());
    assertThrows(IllegalStateException.class, rows.getLast()::exists);
  }

  @Test
  void objectsThatProcessorHasKeptThrowInItsNextCallAndOnOtherThreads() {
    List<Consumer<Kept>> misuses =
        List.of(
            old -> old.row().setLong(VALUE, 7),
            old -> old.row().get(),
            old -> old.context().getRow(COUNTS, 2).setLong(VALUE, 7),
            old -> old.context().reject(),
            old -> old.amount().getLong(VALUE),
            old -> old.result().setLong(VALUE, 7));
    long routingKey = lastRoutingKey.incrementAndGet();
    for (Consumer<Kept> action : misuses) {
      misuse.set(_ -> {});
      assertEquals(Outcome.APPLIED, grid.update(keep, routingKey, new Count(1)).outcome());
      misuse.set(action);
      UpdateResult<Count> result = grid.update(keep, routingKey, new Count(2));
      assertEquals(Outcome.REJECTED, result.outcome());
      assertTrue(result.error().contains("valid only during the call"), result.error());
      assertThrows(IllegalStateException.class, () -> action.accept(kept.get()));
    }
    assertEquals(ReadStatus.ABSENT, grid.get(COUNTS, routingKey, 2).status());
    assertThrows(IllegalStateException.class, () -> grid.tryRead(routingKey, kept.get().row()));
  }

  @Test
  void reusedHandlesAreTheSameInEachCallAndThrowOnOtherThreads() {
    long routingKey = lastRoutingKey.incrementAndGet();
    misuse.set(_ -> kept.get().row().setLong(VALUE, 7));
    assertEquals(Outcome.APPLIED, grid.update(keepReused, routingKey, new Count(1)).outcome());
    Kept first = kept.get();
    assertEquals(Outcome.APPLIED, grid.update(keepReused, routingKey, new Count(2)).outcome());

    assertEquals(first, kept.get());
    assertEquals(ReadStatus.PRESENT, grid.get(COUNTS, routingKey, 2).status());
    assertThrows(IllegalStateException.class, first.row()::get);
    assertThrows(IllegalStateException.class, first.amount()::get);
    assertThrows(IllegalStateException.class, first.result()::get);
    assertThrows(IllegalStateException.class, first.context()::reject);
  }

  @Test
  void newHandlesThrowInCallThatReusesHandles() {
    long routingKey = lastRoutingKey.incrementAndGet();
    misuse.set(_ -> {});
    grid.update(keep, routingKey, new Count(1));
    misuse.set(old -> old.row().setLong(VALUE, 7));

    assertEquals(Outcome.REJECTED, grid.update(keepReused, routingKey, new Count(2)).outcome());
  }

  @Test
  void rowThatProcessorHasKeptThrowsAfterAnyNumberOfCalls() {
    long routingKey = lastRoutingKey.incrementAndGet();
    for (int distance = 1; distance <= 64; distance++) {
      misuse.set(_ -> {});
      grid.update(keep, routingKey, new Count(1));
      Kept first = kept.get();
      for (int count = 1; count < distance; count++) {
        grid.update(keep, routingKey, new Count(1));
      }
      misuse.set(_ -> first.row().setLong(VALUE, 7));
      assertEquals(
          Outcome.REJECTED,
          grid.update(keep, routingKey, new Count(2)).outcome(),
          "distance=" + distance);
    }
  }

  @Test
  void processorCannotChangeTheKeyOfRow() {
    misuse.set(_ -> kept.get().row().setKey(5).setLong(VALUE, 7));
    long routingKey = lastRoutingKey.incrementAndGet();
    assertEquals(Outcome.REJECTED, grid.update(keep, routingKey, new Count(1)).outcome());
    assertEquals(ReadStatus.ABSENT, grid.get(COUNTS, routingKey, 5).status());
  }

  /** The lengths differ, so that a row's buffer has to grow. */
  private static Count createCount(int key) {
    return new Count(key, "x".repeat(key * 2000));
  }

  /** Repeats {@code call} on two threads, each with its index, until shortly after a refusal. */
  private static void raceUntilRefused(Consumer<Integer> call) {
    AtomicLong remainingCount = new AtomicLong(CALLS_PER_RACE);
    runThreads(
        2,
        threadIndex -> {
          try {
            while (remainingCount.decrementAndGet() >= 0) {
              call.accept(threadIndex);
            }
          } catch (IllegalStateException | CompletionException exception) {
            assertInstanceOf(
                IllegalStateException.class,
                exception instanceof CompletionException ? exception.getCause() : exception);
            remainingCount.accumulateAndGet(3, Math::min); // A wrong result is an AssertionError.
          }
        });
  }

  private static void runThreads(int threadCount, Consumer<Integer> task) {
    CyclicBarrier barrier = new CyclicBarrier(threadCount);
    CompletableFuture<Void> firstFailure = new CompletableFuture<>();
    CompletableFuture<?>[] threads = new CompletableFuture<?>[threadCount];
    Arrays.setAll(
        threads,
        index ->
            startThread(
                    () -> {
                      barrier.await();
                      task.accept(index);
                      return true;
                    })
                .exceptionally(firstFailure::completeExceptionally));
    CompletableFuture.anyOf(firstFailure, CompletableFuture.allOf(threads)).join();
    firstFailure.getNow(null);
  }

  private static void pollAll(UpdateSession session, CompletionHandler handler) {
    waitUntil(() -> session.poll(handler) >= 0 && session.getInFlightCount() == 0);
  }
}
