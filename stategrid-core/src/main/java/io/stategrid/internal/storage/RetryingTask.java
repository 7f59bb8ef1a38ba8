package io.stategrid.internal.storage;

import io.stategrid.internal.logging.MemberLogger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.channels.ClosedByInterruptException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a step that failed with an I/O error, and logs each run of failures once. Anything else
 * that a step throws ends the member.
 */
abstract class RetryingTask implements DiskTask {
  private static final System.Logger LOGGER = MemberLogger.of(RetryingTask.class);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final String description;
  private volatile @Nullable IOException failure;
  private long retryTimeNs;

  RetryingTask(String description) {
    this.description = description;
  }

  /** Like {@link #runStep}; must be safe to repeat after a failure at any point. */
  abstract long tryStep(long nowNs) throws IOException;

  final String getDescription() {
    return description;
  }

  /** Any thread: returns the error of the last step, or null if it succeeded. */
  final @Nullable IOException getFailure() {
    return failure;
  }

  @Override
  public final long runStep(long nowNs) {
    if (failure != null && retryTimeNs - nowNs > 0) {
      return retryTimeNs - nowNs;
    }
    try {
      long delayNs = tryStep(nowNs);
      if (failure != null) {
        failure = null;
        LOGGER.log(Level.INFO, "{0} works again", description);
      }
      return delayNs;
    } catch (ClosedByInterruptException e) {
      throw new UncheckedIOException("an interrupt closed a file while " + description, e);
    } catch (IOException e) {
      if (failure == null) {
        LOGGER.log(Level.WARNING, "{0} failed and will be retried: {1}", description, e);
      }
      failure = e;
      retryTimeNs = nowNs + RETRY_DELAY_NS;
      return RETRY_DELAY_NS;
    }
  }
}
