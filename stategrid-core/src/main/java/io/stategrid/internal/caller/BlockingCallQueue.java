package io.stategrid.internal.caller;

import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Blocking calls that wait, in order of arrival, until the agent has capacity for them. Each has a
 * blocked thread, so the queue needs no limit of its own. Thread-safe.
 */
public final class BlockingCallQueue<T> {
  private final Queue<T> calls = new ConcurrentLinkedQueue<>();
  private final Predicate<T> isDone;
  private final Consumer<T> closeHandler;
  private volatile boolean isClosed;

  /**
   * Creates an empty queue.
   *
   * @param isDone whether a call has ended without the agent, by a timeout or an interrupt
   * @param closeHandler ends a call that the agent will never take
   */
  public BlockingCallQueue(Predicate<T> isDone, Consumer<T> closeHandler) {
    this.isDone = isDone;
    this.closeHandler = closeHandler;
  }

  /** Appends {@code call}. It removes ended calls, which a blocked agent would let accumulate. */
  public void addCall(T call) {
    for (T oldest; (oldest = calls.peek()) != null && isDone.test(oldest); ) {
      removeIfOldest(oldest);
    }
    calls.add(call);
    if (isClosed) {
      close();
    }
  }

  public boolean isEmpty() {
    return calls.isEmpty();
  }

  /** Removes and returns the oldest call that has not ended, or else returns null. */
  public @Nullable T pollCall() {
    T call = calls.poll();
    while (call != null && isDone.test(call)) {
      call = calls.poll();
    }
    return call;
  }

  /** Ends every call, now and from now on. */
  public void close() {
    isClosed = true;
    for (T call; (call = calls.poll()) != null; ) {
      closeHandler.accept(call);
    }
  }

  /** {@link Queue#remove(Object)} would search the whole queue if another thread came first. */
  private void removeIfOldest(T call) {
    Iterator<T> iterator = calls.iterator();
    if (iterator.hasNext() && iterator.next().equals(call)) {
      iterator.remove();
    }
  }
}
