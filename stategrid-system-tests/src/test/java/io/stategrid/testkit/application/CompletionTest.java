package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.ADD;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.VALUE;
import static io.stategrid.testkit.application.Counters.startThread;
import static io.stategrid.testkit.application.Counters.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Completion;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The caller owns each completion. The session has one slot, so every update reuses it. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class CompletionTest {
  private static final Processor<Count, Count> FAIL =
      Processor.of(
          "fail",
          1,
          Count.class,
          Count.class,
          (_, _, _) -> {
            throw new IllegalStateException("injected failure");
          });

  private EmbeddedGrid grid;
  private UpdateSession session;
  private long routingKey;

  @BeforeAll
  void startMember(@TempDir Path directory) {
    grid = Counters.startMember(Counters.createConfig(directory).addProcessor(FAIL).build());
  }

  @BeforeEach
  void openSession() {
    session = grid.openSession(1);
    routingKey++;
  }

  @AfterAll
  void stopMember() {
    grid.halt();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainedCompletionKeepsItsUpdate(boolean usesHandler) {
    List<Completion> completions = new ArrayList<>();
    for (int id = 1; id <= 100; id++) {
      submitCall(ADD, id);
      if (usesHandler) {
        waitUntil(() -> session.poll(completions::add) == 1);
      } else {
        completions.add(session.newCompletion());
        waitUntil(() -> session.poll(completions.getLast()));
      }
    }
    for (int id = 1; id <= 100; id++) {
      assertIncrement(id, completions.get(id - 1));
    }
    assertEquals(100, completions.stream().map(Completion::getVersion).distinct().count());
  }

  @Test
  void reusedTargetShowsOnlyItsLastUpdate() {
    Completion target = session.newCompletion();
    assertFalse(session.poll(target));
    assertThrows(IllegalStateException.class, target::getOutcome);

    submitCall(FAIL, 7);
    waitUntil(() -> session.poll(target));
    assertEquals(Outcome.REJECTED, target.getOutcome());
    assertTrue(target.getError().contains("injected failure"), target.getError());

    submitCall(ADD, 1);
    waitUntil(() -> session.poll(target));
    assertFalse(session.poll(target));
    assertIncrement(1, target);

    assertTrue(session.tryPut(routingKey, COUNTS.newRow(), 9));
    waitUntil(() -> session.poll(target));
    assertFalse(target.hasResult());
    assertThrows(GridException.class, () -> target.copyResultTo(ADD.getResultSchema().newValue()));
  }

  @Test
  void targetThatThreadsShareThrowsAndConsumesNoFurtherCompletion() {
    Completion sharedTarget = session.newCompletion();
    submitCall(ADD, 1);
    waitUntil(() -> session.poll(sharedTarget));
    startThread(
            () -> {
              submitCall(ADD, 2);
              waitUntil(() -> session.poll(sharedTarget));
              return true;
            })
        .join();
    assertThrows(IllegalStateException.class, sharedTarget::getCorrelationId);

    submitCall(ADD, 3);
    assertThrows(IllegalStateException.class, () -> waitUntil(() -> session.poll(sharedTarget)));
    Completion target = session.newCompletion();
    assertTrue(session.poll(target));
    assertIncrement(3, target);
  }

  @Test
  void completionOfHandlerIsNoTarget() {
    submitCall(ADD, 1);
    List<Completion> completions = new ArrayList<>();
    waitUntil(() -> session.poll(completions::add) == 1);
    assertThrows(IllegalArgumentException.class, () -> session.poll(completions.getFirst()));
  }

  private void submitCall(Processor<Count, Count> processor, long correlationId) {
    Value<Count> amount = processor.getArgumentSchema().newValue();
    amount.setLong(VALUE, 1);
    assertTrue(session.trySubmit(processor, routingKey, amount, correlationId));
  }

  /** Each increment's correlation id is the counter's value after it. */
  private static void assertIncrement(long expectedValue, Completion completion) {
    assertEquals(expectedValue, completion.getCorrelationId());
    assertEquals(Outcome.APPLIED, completion.getOutcome());
    assertNull(completion.getError());
    Value<Count> result = ADD.getResultSchema().newValue();
    completion.copyResultTo(result);
    assertEquals(expectedValue, result.getLong(VALUE));
  }
}
