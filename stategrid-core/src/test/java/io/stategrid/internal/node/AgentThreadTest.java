package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class AgentThreadTest {
  @Test
  void closesResultOnlyIfItsCallerHasGivenUp() {
    AtomicBoolean isClosed = new AtomicBoolean();
    AutoCloseable pin = () -> isClosed.set(true);
    AgentThread.deliverResult(new CompletableFuture<>(), pin);
    assertFalse(isClosed.get());

    AgentThread.deliverResult(CompletableFuture.failedFuture(new InterruptedException()), pin);
    assertTrue(isClosed.get());
  }
}
