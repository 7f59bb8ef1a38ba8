package io.stategrid;

import org.jspecify.annotations.Nullable;

/**
 * The answer to an update.
 *
 * @param outcome how the update ended
 * @param value the processor's result if it returned normally, also after a rejection; else null
 * @param version the update's index in its partition's log, if it was applied or rejected
 * @param error the cause of a failure, or null
 */
public record UpdateResult<R>(
    Outcome outcome, @Nullable R value, long version, @Nullable String error) {
  /**
   * Returns the value of an applied update, which is null only for a put or a delete. After a
   * rejection, use {@link #value}.
   *
   * @throws GridException unless the outcome is {@link Outcome#APPLIED}, or if the result of an
   *     applied update could not be decoded. The message has the outcome and the error.
   */
  @SuppressWarnings("NullAway") // Null is the only value of Void.
  public R getValueOrThrow() {
    if (outcome != Outcome.APPLIED || error != null) {
      throw new GridException(
          "the update has outcome="
              + outcome
              + (error == null ? ", value=" + value : ", error=" + error));
    }
    return value;
  }
}
