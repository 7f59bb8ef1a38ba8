package io.stategrid.internal.backup;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a thread that may block uses a member's agent. The simulation runs its scheduler instead. */
public interface AgentCaller {
  /** Runs {@code task} between two duty cycles, and returns its result. */
  <T extends @Nullable Object> T callAgent(Supplier<T> task);

  /** Lets about a millisecond pass. Throws a GridException if the member has stopped. */
  void awaitProgress();
}
