package io.stategrid.internal.caller;

import io.stategrid.internal.platform.Waker;
import java.util.function.Consumer;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;

/** A bounded queue from any threads to the agent. After its close, nothing stays in it. */
final class SubmissionQueue<T> {
  private final ManyToOneConcurrentArrayQueue<T> queue;
  private final Waker waker;
  private final Consumer<T> closeHandler;
  private volatile boolean isClosed;

  /**
   * Creates a queue that passes the elements that the agent never takes to {@code closeHandler}.
   */
  SubmissionQueue(int capacity, Waker waker, Consumer<T> closeHandler) {
    this.waker = waker;
    this.queue = new ManyToOneConcurrentArrayQueue<>(capacity);
    this.closeHandler = closeHandler;
  }

  /** Returns false if the queue is full. */
  boolean offer(T element) {
    boolean isAdded = queue.offer(element);
    waker.wake();
    if (isClosed) {
      close();
    }
    return isAdded;
  }

  int drain(Consumer<T> consumer, int limit) {
    return queue.drain(consumer, limit);
  }

  /** The agent's last call. A producer that races with it calls it again. */
  synchronized void close() {
    isClosed = true;
    while (!queue.isEmpty()) {
      queue.drain(closeHandler);
    }
  }
}
