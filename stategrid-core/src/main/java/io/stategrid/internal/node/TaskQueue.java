package io.stategrid.internal.node;

import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that are added in batches and removed one at a time, so that a thread which blocks in one
 * task holds no other. Thread-safe.
 */
final class TaskQueue {
  private static final class Batch {
    final @Nullable Object[] tasks;
    final long addTimeNs = System.nanoTime();
    final AtomicInteger nextIndex = new AtomicInteger();

    Batch(@Nullable Object[] tasks) {
      this.tasks = tasks;
    }
  }

  private final ConcurrentLinkedQueue<Batch> batches = new ConcurrentLinkedQueue<>();

  /**
   * Takes over an array of at least one {@link Runnable}. It is not a {@code Runnable[]}, whose
   * stores would load each task's class from another core's cache.
   */
  void addBatch(@Nullable Object[] tasks) {
    batches.add(new Batch(tasks));
  }

  /** Removes the oldest task, or returns null. */
  @Nullable Runnable poll() {
    for (Batch batch; (batch = batches.peek()) != null; ) {
      int index = batch.nextIndex.getAndIncrement();
      if (index >= batch.tasks.length - 1) {
        batches.remove(batch);
      }
      if (index < batch.tasks.length) {
        return (Runnable) Objects.requireNonNull(batch.tasks[index]);
      }
    }
    return null;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Returns for how long the oldest task has waited, or 0 if there is none. */
  long getDelayNs() {
    Batch oldest = batches.peek();
    return oldest == null ? 0 : System.nanoTime() - oldest.addTimeNs;
  }
}
