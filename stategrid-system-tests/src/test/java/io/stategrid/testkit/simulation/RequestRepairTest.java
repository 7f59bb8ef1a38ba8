package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.UpdateResult;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reordering costs no message, and a loss only the repetition of what is missing (I23). */
class RequestRepairTest {
  private static final int UPDATE_COUNT = 12;
  private static final int FIRST_SEQUENCE_OFFSET =
      Byte.BYTES + Short.BYTES + 2 * Integer.BYTES + Long.BYTES;

  /** Each update has messages of its own. */
  private static final Duration SUBMISSION_INTERVAL = Duration.ofMillis(1);

  private final CounterCluster grid =
      new CounterCluster(1, 4, builder -> builder.setTickInterval(Duration.ofMillis(1)));
  private final SimulatedProcess caller = grid.getNonReplicas().getFirst();
  private final SimulatedProcess primary = grid.getPrimary();
  private int messageCount;
  private Runnable delayedDelivery = () -> {};

  @BeforeEach
  void openChannel() {
    grid.assertIncrementReturns(caller, 1);
  }

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void reorderedRequestsAreNotRepeated() {
    swapMessages(primary, MessageType.REQUESTS);

    runUpdates();

    assertEquals(2, getStatistic(primary, "early_request_messages"));
    assertEquals(0, getStatistic(primary, "request_gaps"));
    assertEquals(0, getStatistic(caller, "repeated_requests"));
  }

  @Test
  void reorderedResultsCauseNoRepetition() {
    swapMessages(caller, MessageType.RESULTS);

    runUpdates();

    assertEquals(0, getStatistic(primary, "duplicate_requests"));
    assertEquals(0, getStatistic(caller, "repeated_requests"));
  }

  @Test
  void onlyLostRequestsAreRepeated() {
    dropMessages(primary, MessageType.REQUESTS, Set.of(2, 4));

    runUpdates();

    assertEquals(2, getStatistic(caller, "repeated_requests"));
    assertEquals(0, getStatistic(primary, "duplicate_requests"));
  }

  @Test
  void onlyRequestOfLostResultIsRepeated() {
    dropMessages(caller, MessageType.RESULTS, Set.of(2));

    runUpdates();

    assertEquals(1, getStatistic(caller, "repeated_requests"));
    assertEquals(1, getStatistic(primary, "duplicate_requests"));
  }

  @Test
  void primaryReceivesMessagesBetweenSlowHeldRequests() {
    grid.executionHook = () -> primary.blockProcessorCall(Duration.ofMillis(10).toNanos(), false);
    primary.interceptMessages((sourceId, buffer, offset, length) -> {
      if (buffer.getByte(offset) != MessageType.REQUESTS
          || buffer.getLong(offset + FIRST_SEQUENCE_OFFSET) != 2) {
        primary.getNode().onMessage(sourceId, buffer, offset, length);
      }
    });
    List<CompletableFuture<UpdateResult<Counter>>> futures = submitUpdates(50);

    Set<Integer> observedExecutionCounts = new HashSet<>();
    primary.interceptMessages((sourceId, buffer, offset, length) -> {
      observedExecutionCounts.add(grid.executionCount);
      primary.getNode().onMessage(sourceId, buffer, offset, length);
    });

    grid.assertAppliedInOrder(futures, 2);
    assertTrue(observedExecutionCounts.size() > 20, observedExecutionCounts::toString);
  }

  private void runUpdates() {
    grid.assertAppliedInOrder(submitUpdates(UPDATE_COUNT), 2);
    assertEquals(1 + UPDATE_COUNT, grid.executionCount);
  }

  private List<CompletableFuture<UpdateResult<Counter>>> submitUpdates(int updateCount) {
    List<CompletableFuture<UpdateResult<Counter>>> futures = new ArrayList<>();
    for (int count = 0; count < updateCount; count++) {
      futures.addAll(grid.submitIncrements(caller, 1));
      grid.cluster.runFor(SUBMISSION_INTERVAL);
    }
    return futures;
  }

  /** Delivers the second message of {@code type} after the fourth, a tick after the third. */
  private void swapMessages(SimulatedProcess receiver, byte type) {
    receiver.interceptMessages((sourceId, buffer, offset, length) -> {
      int number = buffer.getByte(offset) == type ? ++messageCount : 0;
      byte[] bytes = new byte[length];
      buffer.getBytes(offset, bytes);
      Runnable delivery =
          () -> receiver.getNode().onMessage(sourceId, new UnsafeBuffer(bytes), 0, length);
      if (number == 2) {
        delayedDelivery = delivery;
        return;
      }
      delivery.run();
      if (number == 4) {
        delayedDelivery.run();
      }
    });
  }

  private void dropMessages(SimulatedProcess receiver, byte type, Set<Integer> numbers) {
    receiver.interceptMessages((sourceId, buffer, offset, length) -> {
      if (buffer.getByte(offset) != type || !numbers.contains(++messageCount)) {
        receiver.getNode().onMessage(sourceId, buffer, offset, length);
      }
    });
  }
}
