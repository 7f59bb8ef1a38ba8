package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A caller whose only owner is paused. */
class BackPressureTest {
  public record Count(long value) {}

  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(3);
  private static final Processor<Count, Count> MARK =
      Processor.of("mark", 1, Count.class, Count.class, (_, _, _) -> {}).withLowPriority();
  private static final Processor<Count, Count> FILL =
      Processor.of("fill", 1, Count.class, Count.class, (_, _, _) -> {});

  @AutoClose
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          (process, builder) ->
              builder
                  .addProcessor(MARK)
                  .addProcessor(FILL)
                  .setRequiredBackups(0)
                  .setInitialHostCount(1)
                  .setUpdateTimeout(UPDATE_TIMEOUT)
                  .setOwnPartitions(process.getHost().getProcesses().indexOf(process) == 0));

  private final Value<Count> arguments = FILL.getArgumentSchema().newValue();
  private Node caller;

  @BeforeEach
  void pauseOwner() {
    List<SimulatedProcess> processes = cluster.addHost(2).getProcesses();
    cluster.startAll();
    caller = processes.getLast().getNode();
    processes.getFirst().pause(Duration.ofMinutes(1).toNanos());
    cluster.runFor(Duration.ofMillis(500));
  }

  @Test
  void lowPriorityCallDoesNotWaitWhileItsPartitionIsOverloaded() {
    assertTrue(caller.openSession(1).trySubmit(FILL, 0, arguments, 0));
    cluster.runFor(Duration.ofMillis(1500));

    assertEquals(UpdateAgent.OVERLOAD_ERROR, submitMarkToFullQueue().error());
  }

  @Test
  void lowPriorityCallWaitsForBackPressureOnlyBriefly() {
    String error = submitMarkToFullQueue().error();

    assertTrue(error.contains("low priority"), error);
  }

  @Test
  void everyAcceptedUpdateEndsAtItsTimeout() {
    UpdateSession session = caller.openSession(300_000);
    long acceptedCount = 0;
    for (long previousCount = -1; acceptedCount > previousCount; ) {
      previousCount = acceptedCount;
      while (session.trySubmit(FILL, 0, arguments, 0)) {
        acceptedCount++;
      }
      cluster.runFor(Duration.ofMillis(2));
    }
    assertTrue(acceptedCount >= 1 << 18, "acceptedCount=" + acceptedCount);

    cluster.runFor(UPDATE_TIMEOUT.plusMillis(100));

    assertEquals(
        acceptedCount,
        session.poll(completion -> assertEquals(Outcome.NOT_APPLIED, completion.getOutcome())));
    assertTrue(session.trySubmit(FILL, 0, arguments, 0));
  }

  /** The simulation stands still meanwhile, so the agent does not empty its queue. */
  private UpdateResult<Count> submitMarkToFullQueue() {
    UpdateSession session = caller.openSession(1000);
    while (session.trySubmit(FILL, 0, arguments, 0)) {}
    UpdateResult<Count> result =
        new UpdateSubmitter(new CallTracker(Runnable::run), Duration.ofSeconds(20))
            .start(new FutureUpdates(caller.getUpdateAgent()).createCall(MARK, 0, new Count(1)))
            .join();
    assertEquals(Outcome.NOT_APPLIED, result.outcome());
    return result;
  }
}
