package io.stategrid.internal.platform.linux;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * Creates every platform thread of a member with the configured factory, and restricts it to {@code
 * agent_cpus} or {@code background_cpus}. Thread-safe.
 */
public final class MemberThreads {
  /** Creates plain threads, which inherit their CPUs. */
  public static final MemberThreads DEFAULT = new MemberThreads(Thread::new, List.of(), List.of());

  private final ThreadFactory factory;

  // An empty list leaves the CPUs that a thread has inherited, or that its factory has set.
  private final List<Integer> agentCpus;
  private final List<Integer> backgroundCpus;

  private MemberThreads(
      ThreadFactory factory, List<Integer> agentCpus, List<Integer> backgroundCpus) {
    this.factory = factory;
    this.agentCpus = agentCpus;
    this.backgroundCpus = backgroundCpus;
  }

  public static MemberThreads create(GridConfig config) {
    List<Integer> agentCpus = config.getAgentCpus();
    List<Integer> backgroundCpus = config.getBackgroundCpus();
    if (backgroundCpus.isEmpty() && !agentCpus.isEmpty()) {
      backgroundCpus =
          ThreadScheduling.getProcessCores().stream()
              .filter(cpu -> !agentCpus.contains(cpu))
              .toList();
    }
    ThreadFactory factory = config.getThreadFactory();
    return new MemberThreads(factory == null ? Thread::new : factory, agentCpus, backgroundCpus);
  }

  /** Returns an unstarted daemon thread for the agent's duty cycle. */
  public Thread createAgentThread(Runnable task) {
    return createThread(ThreadScheduling.AGENT_THREAD_NAME, agentCpus, task);
  }

  /** Returns an unstarted daemon thread for any other task. */
  public Thread createBackgroundThread(String name, Runnable task) {
    return createThread(name, backgroundCpus, task);
  }

  /** Returns a factory of background threads that are all called {@code name}. */
  public ThreadFactory createFactory(String name) {
    return task -> createBackgroundThread(name, task);
  }

  /** Throws if the kernel refuses a configured CPU. It changes the current thread's CPUs. */
  void checkCpus() {
    checkCpus("agent_cpus", agentCpus);
    checkCpus("background_cpus", backgroundCpus);
  }

  /** The process's affinity is no limit: a thread may move to a CPU that {@code isolcpus} lists. */
  private static void checkCpus(String settingName, List<Integer> cpus) {
    if (!cpus.isEmpty()) {
      ThreadScheduling.setAllowedCores(0, cpus);
      if (!ThreadScheduling.getAllowedCores().equals(cpus)) {
        throw new GridException(
            "%s=%s has a CPU that is offline or outside the cpuset; the process runs on %s"
                .formatted(settingName, cpus, ThreadScheduling.getProcessCores()));
      }
    }
  }

  private Thread createThread(String name, List<Integer> cpus, Runnable task) {
    Thread thread =
        factory.newThread(() -> {
          if (!cpus.isEmpty()) {
            ThreadScheduling.setAllowedCores(0, cpus);
          }
          task.run();
        });
    if (thread == null || thread.isVirtual() || thread.getState() != Thread.State.NEW) {
      throw new GridException(
          "the thread factory returned %s for %s, but must return an unstarted platform thread"
              .formatted(thread, name));
    }
    thread.setName(name);
    thread.setDaemon(true);
    return thread;
  }
}
