package io.stategrid.internal.execution;

import io.stategrid.internal.execution.CallWatchdog.AgentControl;
import io.stategrid.internal.platform.ThreadUsage;

/**
 * Measures for how long a processor call has run, apart from pauses of the process and from
 * starvation, which are no fault of the call. See journal/decisions/long-calls.md.
 */
final class CallTimer {
  /** The rest of a longer time between two polls is a pause of the process, not of the call. */
  private static final long MAX_POLL_GAP_NS = 50_000_000;

  /** The start of a call counts in full, since its first reports must precede the failover. */
  private static final long UNCHECKED_DURATION_NS = 50_000_000;

  /** A thread that gets less than the inverse of this share of a core is starved. */
  private static final int MAX_DURATION_PER_CPU_TIME = 4;

  private static final long UNKNOWN = -1;

  private long pollTimeNs;
  private long elapsedNs;
  private long maxDurationNs;
  private long cpuTimeNs;

  void startCall(long nowNs) {
    pollTimeNs = nowNs;
    elapsedNs = 0;
    maxDurationNs = UNCHECKED_DURATION_NS;
    cpuTimeNs = UNKNOWN;
  }

  /** Adds the time since the previous poll of the same call. */
  void recordPoll(long nowNs, AgentControl agent) {
    long gapNs = Math.min(nowNs - pollTimeNs, MAX_POLL_GAP_NS);
    pollTimeNs = nowNs;
    elapsedNs += gapNs;
    if (elapsedNs < UNCHECKED_DURATION_NS / 2) {
      return;
    }
    ThreadUsage usage = agent.readUsage();
    if (!usage.isRunnable()) {
      maxDurationNs += gapNs;
    } else {
      maxDurationNs +=
          cpuTimeNs == UNKNOWN ? 0 : MAX_DURATION_PER_CPU_TIME * (usage.cpuTimeNs() - cpuTimeNs);
      cpuTimeNs = usage.cpuTimeNs();
    }
  }

  long getDurationNs() {
    return Math.min(elapsedNs, maxDurationNs);
  }
}
