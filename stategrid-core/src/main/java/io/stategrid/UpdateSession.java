package io.stategrid;

/**
 * Submits updates without blocking or allocating. Thread-safe, but meant for one thread: while one
 * is in a call, another gets back pressure or no completions. Updates to one partition apply in
 * submission order, and every submitted update gets exactly one completion.
 */
public interface UpdateSession extends AutoCloseable {
  /**
   * Submits a processor call. {@code arguments} are copied.
   *
   * @return false for back pressure: nothing was submitted; poll and try again
   */
  <A> boolean trySubmit(
      Processor<A, ?> processor, long routingKey, Value<A> arguments, long correlationId);

  /**
   * Submits a write of {@code row}, which is copied; a delete if the row does not exist.
   *
   * @return false for back pressure: nothing was submitted; poll and try again
   */
  boolean tryPut(long routingKey, Row<?> row, long correlationId);

  /** Creates an empty target for {@link #poll(Completion)}, of this or any other session. */
  Completion newCompletion();

  /**
   * Moves the next completion to {@code target}. It allocates only if the result is longer than any
   * that {@code target} has held.
   *
   * @return false if none is waiting; {@code target} is then unchanged
   * @throws IllegalArgumentException unless {@code target} is from {@link #newCompletion}
   */
  boolean poll(Completion target);

  /**
   * Passes the waiting completions to {@code handler}, and returns their number. It allocates each
   * one, so the handler may keep it.
   */
  int poll(CompletionHandler handler);

  /** Returns the number of submitted updates whose completions have not been polled. */
  int getInFlightCount();

  /** Releases the session. Updates in flight may still take effect. */
  @Override
  void close();
}
