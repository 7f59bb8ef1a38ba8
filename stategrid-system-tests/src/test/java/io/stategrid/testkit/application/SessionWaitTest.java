package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.startThread;
import static io.stategrid.testkit.application.Counters.waitUntil;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.CompletionHandler;
import io.stategrid.Outcome;
import io.stategrid.UpdateSession;
import io.stategrid.internal.runtime.EmbeddedGrid;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A session's blocking poll ends at a completion, at its timeout or at an interrupt. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SessionWaitTest {
  private final List<Outcome> outcomes = new CopyOnWriteArrayList<>();
  private final CompletionHandler handler = completion -> outcomes.add(completion.getOutcome());
  private EmbeddedGrid grid;
  private UpdateSession session;

  @BeforeEach
  void startMember(@TempDir Path directory) {
    grid = Counters.startMember(Counters.createConfig(directory).build());
    session = grid.openSession(1);
  }

  @AfterEach
  void stopMember() {
    grid.halt();
  }

  @Test
  void returnsEachCompletionAlsoAfterTheMemberHasClosed() {
    assertTrue(session.tryPut(1, COUNTS.newRow(), 1));
    assertEquals(1, session.poll(handler, 1, DAYS));
    grid.close();
    assertTrue(session.tryPut(1, COUNTS.newRow(), 2));
    assertEquals(1, session.poll(handler, 1, DAYS));
    assertEquals(List.of(Outcome.APPLIED, Outcome.NOT_APPLIED), outcomes);
  }

  @Test
  void returnsZeroAfterTheTimeoutOrAnInterrupt() {
    long startNs = System.nanoTime();
    assertEquals(0, session.poll(handler, 120, MILLISECONDS));
    assertTrue(System.nanoTime() - startNs >= MILLISECONDS.toNanos(119));
    Thread.currentThread().interrupt();
    assertEquals(0, session.poll(handler, Long.MAX_VALUE, DAYS));
    assertTrue(Thread.interrupted());
  }

  @Test
  void waitingThreadsDoNotKeepSubmitterOut() {
    List<CompletableFuture<Integer>> polls =
        Stream.generate(() -> startThread(() -> session.poll(handler, 1, DAYS))).limit(3).toList();
    polls.forEach(_ -> waitUntil(() -> session.tryPut(1, COUNTS.newRow(), 1)));
    polls.forEach(poll -> assertEquals(1, poll.join()));
  }
}
