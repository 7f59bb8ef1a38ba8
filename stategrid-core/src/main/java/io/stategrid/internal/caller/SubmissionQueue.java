package io.stategrid.internal.caller;

import io.stategrid.internal.platform.Waker;
import java.util.function.Consumer;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;

/** A bounded queue from any threads to the agent. After its close, nothing stays in it. */
public final class SubmissionQueue<T> {
  private final ManyToOneConcurrentArrayQueue<T> queue;
  private final Consumer<T> closeHandler;
  private final Waker waker;
  private volatile boolean isClosed;

  /**
   * Creates a queue that passes the elements that the agent never takes to {@code closeHandler}.
   */
  SubmissionQueue(int capacity, Waker waker, Consumer<T> closeHandler) {
    this.waker = waker;
    this.queue = new ManyToOneConcurrentArrayQueue<>(capacity);
    this.closeHandler = closeHandler;
  }

  /** Wakes the agent. Returns false if the queue is full. */
  public boolean offer(T element) {
    boolean isAdded = queue.offer(element);
    waker.wake();
    if (isClosed) {
      close();
    }
    return isAdded;
  }

  /** Returns how many elements have ever been added. Any thread may call this. */
  public long getAddedCount() {
    return queue.addedCount();
  }

  int drain(Consumer<T> consumer, int limit) {
    return queue.drain(consumer, limit);
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** The agent's last call. A producer that races with it calls it again. */
  synchronized void close() {
    isClosed = true;
    while (!queue.isEmpty()) {
      queue.drain(closeHandler);
    }
  }
}
