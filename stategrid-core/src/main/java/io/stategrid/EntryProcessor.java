package io.stategrid;

/**
 * A function that a partition's primary executes atomically on the rows of one routing key.
 *
 * <p>It runs on the grid's thread, so it must be short, must not block and must not call the {@link
 * Grid} or {@link System#exit}. Its writes apply exactly once, but after a failover the function
 * itself may run again, so it must have no side effects outside the grid. If it throws, no row
 * changes and the outcome is {@link Outcome#REJECTED}.
 */
@FunctionalInterface
public interface EntryProcessor<A, R> {
  /**
   * Executes one update. The parameters, and the rows of {@code context}, are valid only during the
   * call.
   *
   * @param result initially all zero; returned to the caller
   */
  void process(ProcessorContext context, Value<A> arguments, Value<R> result);
}
