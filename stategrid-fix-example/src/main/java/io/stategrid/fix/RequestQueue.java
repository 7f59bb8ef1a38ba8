package io.stategrid.fix;

import io.stategrid.GridException;
import io.stategrid.risk.Registry;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs input lines in order, and replies in that order. A cancellation is sent at once, because the
 * orders before it may wait for the grid, unless it shares an id with one of them.
 */
final class RequestQueue implements AutoCloseable {
  private static final int MAX_PENDING_COUNT = 10_000;

  private final OrderGateway gateway;
  private final Registry registry;
  private final Consumer<String> replyHandler;
  private final Queue<Set<String>> pendingIds = new ConcurrentLinkedQueue<>();
  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("fix-requests").factory());

  RequestQueue(OrderGateway gateway, Registry registry, Consumer<String> replyHandler) {
    this.gateway = gateway;
    this.registry = registry;
    this.replyHandler = replyHandler;
  }

  /** Must not run concurrently with itself. */
  void submitLine(String line) {
    Set<String> ids = RequestLine.listIds(line);
    if (RequestLine.isCancellation(line)
        && pendingIds.stream().allMatch(pending -> Collections.disjoint(pending, ids))) {
      String reply = runLine(line);
      enqueueReply(Set.of(), () -> reply);
    } else {
      enqueueReply(ids, () -> runLine(line));
    }
  }

  /** Waits for the pending lines. */
  @Override
  public void close() {
    executor.close();
  }

  private void enqueueReply(Set<String> ids, Supplier<String> replySupplier) {
    permits.acquireUninterruptibly();
    pendingIds.add(ids);
    executor.execute(() -> {
      try {
        replyHandler.accept(replySupplier.get());
      } finally {
        pendingIds.remove();
        permits.release();
      }
    });
  }

  private String runLine(String line) {
    try {
      return RequestLine.submitRequest(line, gateway, registry);
    } catch (IllegalArgumentException
        | IllegalStateException
        | ArithmeticException
        | GridException
        | UncheckedIOException exception) {
      return "not sent: line=" + line + ": " + exception.getMessage();
    }
  }
}
