package io.stategrid.internal.platform;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/** Gives chosen threads of this process a core each, and keeps all others on shared cores. */
public final class ThreadPinner {
  private static final String SAFEPOINT_THREAD_NAME = "VM Thread";

  private final List<Integer> sharedCores;
  private final Set<Integer> knownThreadIds = new HashSet<>();
  private int agentThreadId;

  public ThreadPinner(List<Integer> sharedCores) {
    this.sharedCores = List.copyOf(sharedCores);
    // It only waits, and a member takes its cores and priority for those of the process.
    knownThreadIds.add(ThreadScheduling.getInitialThreadId());
  }

  /**
   * Moves the threads that have started since the last call to the shared cores.
   *
   * @param otherThreadHandler receives the name and id of each such thread, except the agent and
   *     the thread that stops it for garbage collections
   */
  public synchronized void pinNewThreads(ObjIntConsumer<String> otherThreadHandler) {
    ThreadScheduling.listThreads()
        .forEach((threadId, name) -> {
          boolean isAgent = name.equals(ThreadScheduling.AGENT_THREAD_NAME);
          if (isAgent) {
            agentThreadId = threadId;
          }
          if (knownThreadIds.add(threadId)) {
            ThreadScheduling.setAllowedCores(threadId, sharedCores);
            if (!isAgent && !name.equals(SAFEPOINT_THREAD_NAME)) {
              otherThreadHandler.accept(name, threadId);
            }
          }
        });
  }

  /** Pins the agent thread, if {@link #pinNewThreads} has found it. */
  public synchronized void pinAgent(List<Integer> cores) {
    if (agentThreadId != 0) {
      ThreadScheduling.setAllowedCores(agentThreadId, cores);
    }
  }

  /** Restricts the calling thread to {@code cores}, and exempts it from {@link #pinNewThreads}. */
  public synchronized void pinCurrentThread(List<Integer> cores) {
    knownThreadIds.add(ThreadScheduling.getCurrentThreadId());
    ThreadScheduling.setAllowedCores(0, cores);
  }
}
