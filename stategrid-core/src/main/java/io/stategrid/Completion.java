package io.stategrid;

import org.jspecify.annotations.Nullable;

/**
 * The end of one update of an {@link UpdateSession}. The caller owns it. One that a handler
 * receives never changes. One from {@link UpdateSession#newCompletion} changes only when it is
 * passed to {@link UpdateSession#poll(Completion)}. Like a {@link Value}, that one is for one
 * thread at a time, and it throws an {@link IllegalStateException} until a poll has filled it.
 */
public interface Completion {
  /** Returns the id that was submitted with the update. */
  long getCorrelationId();

  Outcome getOutcome();

  /** Returns the update's index in its partition's log, if it was applied or rejected. */
  long getVersion();

  /** Returns whether a processor returned normally, with or without a rejection. */
  boolean hasResult();

  /** Copies the result to {@code target}, which must have the processor's result schema. */
  <R> void copyResultTo(Value<R> target);

  /** Returns the cause of a failure, or null. Allocates if there is one. */
  @Nullable String getError();
}
