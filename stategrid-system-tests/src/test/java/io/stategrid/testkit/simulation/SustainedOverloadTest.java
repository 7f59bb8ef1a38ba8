package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Overload that lasts several times {@code update_timeout}, in simulated time. */
class SustainedOverloadTest {
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STEP = Duration.ofMillis(10);
  private static final int STEPS_PER_SECOND = 100;
  private static final int CAPACITY_PER_SECOND = 1000;
  private static final Counter SLOW_CALL = new Counter(1_000_000_000 / CAPACITY_PER_SECOND, "");

  public record Delay(long durationNs) {}

  /** Increments the counter, and takes as many nanoseconds as its argument says. */
  private final Processor<Counter, Counter> slowIncrement =
      Processor.of("slow_increment", 1, Counter.class, Counter.class, this::incrementSlowly);

  /** Its records have a fixed length, so even the smallest send window holds 150 calls. */
  private final Processor<Delay, Delay> block =
      Processor.of("block", 1, Delay.class, Delay.class, this::blockPrimary);

  private final CounterCluster grid =
      new CounterCluster(
          1,
          7,
          config ->
              config
                  .addProcessor(slowIncrement)
                  .addProcessor(block)
                  .setPartitionCount(1)
                  .setUpdateTimeout(UPDATE_TIMEOUT));
  private final SimulatedProcess primary = grid.getPrimary();
  private final List<SimulatedProcess> nonReplicas = grid.getNonReplicas();
  private final long[] outcomeCounts = new long[Outcome.values().length];
  private int executionCount;

  /** An open-loop load that repeats each update without a result, as one of fills must. */
  private final class RepeatingCaller {
    private final UpdateSession session;
    private final Value<Counter> arguments = slowIncrement.getArgumentSchema().newValue();
    private int repetitionCount;

    RepeatingCaller(SimulatedProcess process, Counter argumentRecord) {
      session = process.getNode().openSession(16_384);
      arguments.set(argumentRecord);
    }

    void offerUpdates(int newCount) {
      session.poll(completion -> recordOutcome(completion.getOutcome()));
      for (int count = repetitionCount; count > 0 && trySubmit(); count--) {
        repetitionCount--;
      }
      for (int count = 0; count < newCount && trySubmit(); count++) {}
    }

    /** Submits updates so fast that no rate is measured meanwhile, and so none is refused. */
    void submitBurst(int updateCount) {
      for (int count = 0; count < updateCount; count++) {
        while (!trySubmit()) {
          grid.cluster.runFor(Duration.ofNanos(100_000));
        }
      }
    }

    private boolean trySubmit() {
      return session.trySubmit(slowIncrement, KEY, arguments, 0);
    }

    private void recordOutcome(Outcome outcome) {
      outcomeCounts[outcome.ordinal()]++;
      repetitionCount += outcome == Outcome.APPLIED ? 0 : 1;
    }
  }

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4000})
  void partitionKeepsItsCapacityUnderRepeatingCallers(int burstCount) {
    List<RepeatingCaller> callers = createCallers();
    callers.forEach(caller -> caller.submitBurst(burstCount));
    runSecond(callers, 1);

    for (int second = 0; second < 10; second++) {
      long appliedCount = runSecond(callers, 17);
      assertTrue(
          appliedCount >= 0.8 * CAPACITY_PER_SECOND,
          "second=" + second + " appliedCount=" + appliedCount);
    }

    assertEquals(0, getCount(Outcome.UNKNOWN));
    assertEquals(primary, grid.getPrimary());
  }

  @Test
  void otherCallerIsServedDuringOverloadAndBacklogEndsWithIt() {
    List<RepeatingCaller> callers = createCallers();
    for (int second = 0; second < 5; second++) {
      runSecond(callers, 17);
    }

    var otherCall = submitCall(nonReplicas.getLast(), SLOW_CALL);
    runSteps(callers, 17, STEPS_PER_SECOND / 10);
    assertTrue(otherCall.isDone(), "another caller has waited for 100 ms");
    assertEquals(Outcome.APPLIED, otherCall.join().outcome());

    runSecond(callers, 1);
    int inFlightCount = callers.stream().mapToInt(c -> c.session.getInFlightCount()).sum();
    assertTrue(inFlightCount < 20, "inFlightCount=" + inFlightCount);
    runSecond(callers, 0);
    assertEquals(executionCount, getCount(Outcome.APPLIED) + 1);
  }

  @Test
  void idleSessionIsNotRefusedForBacklogOfAnotherOne() {
    SimulatedProcess caller = nonReplicas.getFirst();
    RepeatingCaller busy = new RepeatingCaller(caller, SLOW_CALL);
    busy.submitBurst(2000);
    runSecond(List.of(busy), 50);
    assertFalse(busy.trySubmit());

    assertTrue(new RepeatingCaller(caller, SLOW_CALL).trySubmit());
  }

  @Test
  void callerKeepsThroughputOfItsWindowWhileBacklogReachesTimeout() {
    delayMessages(nonReplicas.getFirst(), MessageType.RESULTS, Duration.ofMillis(250));
    var callers =
        List.of(new RepeatingCaller(nonReplicas.getFirst(), new Counter(0, "x".repeat(4000))));
    callers.getFirst().submitBurst(2000);
    runSecond(callers, 6);
    long earlyCount = runSecond(callers, 6);
    runSteps(callers, 6, 4 * STEPS_PER_SECOND);

    long lateCount = runSecond(callers, 6);

    assertTrue(
        earlyCount > 100 && lateCount >= 0.8 * earlyCount,
        "earlyCount=" + earlyCount + " lateCount=" + lateCount);
    assertEquals(0, getCount(Outcome.UNKNOWN));
    assertTrue(getCount(Outcome.NOT_APPLIED) > 0, "the backlog has not reached update_timeout");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1300})
  void backlogEndsAlthoughRoundTripTakesOverAThirdOfTimeout(int roundTripMs) {
    SimulatedProcess caller = nonReplicas.getFirst();
    delayMessages(caller, MessageType.RESULTS, Duration.ofMillis(roundTripMs));
    Value<Counter> arguments = slowIncrement.getArgumentSchema().newValue();
    arguments.set(new Counter(0, "x".repeat(1000)));
    List<UpdateSession> sessions = new ArrayList<>();

    // 400 calls a second for 30 s, and then 70. A session for each call stands for futures.
    for (int step = 0; step < 600; step++) {
      for (int count = step < 300 ? 40 : 7; count > 0; count--) {
        sessions.add(caller.getNode().openSession(1));
        assertTrue(sessions.getLast().trySubmit(slowIncrement, KEY, arguments, 0));
      }
      grid.cluster.runFor(Duration.ofMillis(100));
    }
    grid.cluster.runFor(UPDATE_TIMEOUT);

    sessions
        .subList(sessions.size() - 250, sessions.size())
        .forEach(session -> session.poll(each -> outcomeCounts[each.getOutcome().ordinal()]++));
    assertEquals(250, getCount(Outcome.APPLIED));
  }

  @Test
  void skippedUpdateCompletesOnlyAtItsDeadline() {
    SimulatedProcess caller = nonReplicas.getFirst();
    delayMessages(caller, MessageType.RESULTS, Duration.ofMillis(250));
    RepeatingCaller burstCaller = new RepeatingCaller(caller, new Counter(0, "x".repeat(4000)));
    burstCaller.submitBurst(2000);

    grid.cluster.runFor(UPDATE_TIMEOUT.minusMillis(200));
    burstCaller.offerUpdates(0);
    assertEquals(0, getCount(Outcome.NOT_APPLIED));

    grid.cluster.runFor(Duration.ofMillis(300));
    burstCaller.offerUpdates(0);
    assertEquals(2000, getCount(Outcome.APPLIED) + getCount(Outcome.NOT_APPLIED));
    assertTrue(getCount(Outcome.NOT_APPLIED) > 0, "the backlog has not reached update_timeout");
  }

  @Test
  void slowCallsKeepTheirThroughputWhileBacklogReachesTimeout() {
    List<UpdateSession> sessions = new ArrayList<>();
    Value<Delay> arguments = block.getArgumentSchema().newValue();
    arguments.set(new Delay(50_000_000));
    long[] counts = new long[Outcome.values().length];

    // Ten times the capacity for 15 s. A session for each call stands for futures.
    for (int count = 0; count < 3000; count++) {
      UpdateSession session = nonReplicas.getFirst().getNode().openSession(1);
      sessions.add(session);
      var _ =
          grid.cluster
              .getScheduler()
              .schedule(count * 5_000_000L, () -> session.trySubmit(block, KEY, arguments, 0));
    }
    grid.cluster.runFor(UPDATE_TIMEOUT.plusSeconds(16));
    // The first window is sent before a rate is known, so only the last 9 s count.
    sessions
        .subList(1200, sessions.size())
        .forEach(session -> session.poll(each -> counts[each.getOutcome().ordinal()]++));

    assertTrue(counts[Outcome.APPLIED.ordinal()] > 0.8 * 9 * 20, Arrays.toString(counts));
    assertEquals(0, counts[Outcome.UNKNOWN.ordinal()]);
  }

  @Test
  @ExpectedToFail("A first burst fills the send window before any rate is known.")
  void firstBurstOfSlowCallsHasNoUnknownOutcome() {
    RepeatingCaller caller =
        new RepeatingCaller(nonReplicas.getFirst(), new Counter(50_000_000, ""));
    caller.submitBurst(2000);
    grid.cluster.runFor(UPDATE_TIMEOUT.plusSeconds(1));

    caller.offerUpdates(0);

    assertEquals(0, getCount(Outcome.UNKNOWN));
  }

  @Test
  void primaryRunsNoRequestThatItsCallerHasAbandoned() {
    SimulatedProcess caller = nonReplicas.getFirst();
    // Fast calls open the whole window, which then holds calls for several timeouts.
    submitCalls(caller, 200, new Counter(0, "")).forEach(grid.cluster::awaitResult);
    RepeatingCaller slowCaller = new RepeatingCaller(caller, new Counter(5_000_000, ""));
    slowCaller.submitBurst(2000);
    grid.cluster.runFor(UPDATE_TIMEOUT.plusMillis(100));
    assertEquals(2000, slowCaller.session.poll(_ -> {}));
    int awaitedCount = executionCount;

    grid.cluster.runFor(Duration.ofSeconds(1));

    assertTrue(awaitedCount > 700 && awaitedCount < 2200, "awaitedCount=" + awaitedCount);
    assertTrue(executionCount - awaitedCount <= 1, "lateCount=" + (executionCount - awaitedCount));
  }

  @Test
  void otherCallerOvertakesWindowOfSlowCalls() {
    SimulatedProcess caller = nonReplicas.getFirst();
    submitCalls(caller, 200, new Counter(0, "")).forEach(grid.cluster::awaitResult);
    new RepeatingCaller(caller, SLOW_CALL).submitBurst(2000);
    int startCount = executionCount;

    grid.cluster.awaitResult(submitCall(nonReplicas.getLast(), SLOW_CALL));

    assertTrue(executionCount - startCount < 50, "waitCount=" + (executionCount - startCount));
  }

  @Test
  void backlogOfAnOutageIsAcceptedAndApplied() {
    var callers = List.of(new RepeatingCaller(nonReplicas.getFirst(), new Counter(0, "")));
    runSecond(callers, 20);
    CounterCluster.dropMessages(primary, MessageType.REQUESTS);
    runSteps(callers, 20, 2 * STEPS_PER_SECOND);

    primary.interceptMessages(primary.getNode());
    runSecond(callers, 20);
    runSecond(callers, 0);

    assertEquals(20 * 4 * STEPS_PER_SECOND, getCount(Outcome.APPLIED));
    assertEquals(0, getCount(Outcome.NOT_APPLIED) + getCount(Outcome.UNKNOWN));
  }

  @Test
  void forwardedReadsKeepSucceedingWhileBacklogReachesTimeout() {
    SimulatedProcess reader = nonReplicas.getFirst();
    grid.assertIncrementReturns(reader, 1);
    delayMessages(primary, MessageType.READ, Duration.ofMillis(100));
    // The primary's frames arrive, so it stays reachable, but too late to prove a read fresh.
    delayMessages(reader, MessageType.FRAME, Duration.ofMillis(1500));
    grid.cluster.runFor(Duration.ofSeconds(2));
    List<CompletableFuture<ReadStatus>> reads = new ArrayList<>();

    // The window of 16 carries 160 reads a second.
    for (int step = 0; step < 4 * STEPS_PER_SECOND; step++) {
      IntStream.range(0, 8)
          .forEach(_ -> reads.add(reader.getClient().readAsync(KEY, CounterCluster.newRow())));
      grid.cluster.runFor(STEP);
    }

    long answerCount =
        reads.subList(reads.size() / 2, reads.size() * 3 / 4).stream()
            .filter(read -> grid.cluster.awaitResult(read) == ReadStatus.PRESENT)
            .count();
    assertTrue(answerCount > 100 && answerCount < 200, "answerCount=" + answerCount);
  }

  private List<RepeatingCaller> createCallers() {
    return nonReplicas.stream()
        .limit(3)
        .map(process -> new RepeatingCaller(process, SLOW_CALL))
        .toList();
  }

  private long runSecond(List<RepeatingCaller> callers, int updatesPerStep) {
    return runSteps(callers, updatesPerStep, STEPS_PER_SECOND);
  }

  /** Has each caller offer {@code updatesPerStep}, and returns the number of applied updates. */
  private long runSteps(List<RepeatingCaller> callers, int updatesPerStep, int stepCount) {
    long startCount = getCount(Outcome.APPLIED);
    for (int step = 0; step < stepCount; step++) {
      callers.forEach(caller -> caller.offerUpdates(updatesPerStep));
      grid.cluster.runFor(STEP);
    }
    return getCount(Outcome.APPLIED) - startCount;
  }

  private long getCount(Outcome outcome) {
    return outcomeCounts[outcome.ordinal()];
  }

  private CompletableFuture<UpdateResult<Counter>> submitCall(
      SimulatedProcess caller, Counter arguments) {
    return caller.getClient().updateAsync(slowIncrement, KEY, arguments);
  }

  private List<CompletableFuture<UpdateResult<Counter>>> submitCalls(
      SimulatedProcess caller, int callCount, Counter arguments) {
    return IntStream.range(0, callCount).mapToObj(_ -> submitCall(caller, arguments)).toList();
  }

  /** Passes each message of {@code type} to {@code process} with a message that follows it. */
  private void delayMessages(SimulatedProcess process, byte type, Duration delay) {
    Node node = process.getNode();
    List<Runnable> dueDeliveries = new ArrayList<>();
    process.interceptMessages((sourceId, buffer, offset, length) -> {
      dueDeliveries.forEach(Runnable::run);
      dueDeliveries.clear();
      if (buffer.getByte(offset) != type) {
        node.onMessage(sourceId, buffer, offset, length);
        return;
      }
      UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
      copy.putBytes(0, buffer, offset, length);
      Runnable delivery = () -> node.onMessage(sourceId, copy, 0, length);
      var _ =
          grid.cluster.getScheduler().schedule(delay.toNanos(), () -> dueDeliveries.add(delivery));
    });
  }

  private void blockPrimary(
      ProcessorContext unusedContext, Value<Delay> delay, Value<Delay> unusedResult) {
    primary.blockProcessorCall(delay.get().durationNs(), false);
  }

  private void incrementSlowly(
      ProcessorContext context, Value<Counter> arguments, Value<Counter> result) {
    Row<Counter> row = context.getRow(COUNTERS, KEY);
    row.set(new Counter(row.get().value() + 1, ""));
    result.set(row.get());
    executionCount++;
    if (arguments.get().value() > 0) {
      primary.blockProcessorCall(arguments.get().value(), false);
    }
  }
}
