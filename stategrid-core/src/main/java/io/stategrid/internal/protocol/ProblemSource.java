package io.stategrid.internal.protocol;

import io.stategrid.MemberProblem;
import java.util.function.Consumer;

/**
 * A component that can have problems. It is polled, so a problem is never cleared explicitly: it
 * ends when the component no longer reports it.
 */
@FunctionalInterface
public interface ProblemSource {
  /**
   * Passes each current problem to {@code consumer}. It runs on the agent thread, when statistics
   * are requested, so it may allocate but must not block.
   */
  void collectProblems(Consumer<MemberProblem> consumer);
}
