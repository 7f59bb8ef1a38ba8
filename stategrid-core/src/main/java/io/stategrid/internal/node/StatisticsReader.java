package io.stategrid.internal.node;

import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.MemberStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gets the statistics from the agent, or else describes the blocked agent. Thread-safe. */
final class StatisticsReader {
  private final Node node;
  private final AgentThread agent;
  private final CallTracker calls;
  private final Watchdog watchdog;
  private volatile @Nullable MemberStatistics lastStatistics;
  private long lastCycleCount;

  StatisticsReader(Node node, AgentThread agent, CallTracker calls, Watchdog watchdog) {
    this.node = node;
    this.agent = agent;
    this.calls = calls;
    this.watchdog = watchdog;
    // The first call links its code for 15 ms or more, which would stall the running agent.
    var _ = node.getStatistics();
  }

  MemberStatistics getStatistics() {
    if (watchdog.isAgentBlocked() && calls.getStopError() == null) {
      return describeBlockedAgent();
    }
    try {
      return agent.call(this::collectStatistics, System.nanoTime() + Watchdog.BLOCKED_THRESHOLD_NS);
    } catch (GridException exception) {
      if (calls.getStopError() != null || Thread.currentThread().isInterrupted()) {
        throw exception;
      }
      return describeBlockedAgent();
    }
  }

  /** Agent thread only. The callers of one duty cycle share its figures. */
  private MemberStatistics collectStatistics() {
    MemberStatistics statistics = lastStatistics;
    if (statistics == null || lastCycleCount != agent.getCycleCount()) {
      statistics = node.getStatistics();
      lastStatistics = statistics;
      lastCycleCount = agent.getCycleCount();
    }
    return statistics;
  }

  /** Such a member serves no partition, and its copies fall behind by the time of the stall. */
  private MemberStatistics describeBlockedAgent() {
    long stallNs = Math.max(watchdog.getStallNs(), Watchdog.BLOCKED_THRESHOLD_NS);
    String processorName = node.getCallWatchdog().getRunningProcessorName();
    String message =
        "the agent thread has completed no duty cycle for %d ms; %s"
            .formatted(
                stallNs / 1_000_000,
                processorName == null
                    ? "a thread dump shows where it is"
                    : "it is running processor " + processorName);
    MemberStatistics last = lastStatistics;
    Map<String, Long> counters = new HashMap<>(last == null ? Map.of() : last.counters());
    node.collectReadCounters(counters::put);
    return new MemberStatistics(
        -1,
        0,
        0,
        stallNs,
        List.of(),
        counters,
        List.of(MemberProblem.createFailure(MemberProblem.Kind.AGENT_BLOCKED, message)));
  }
}
