package io.stategrid.internal.node;

/** When the agent's next duty cycle starts. Agent thread only. */
public interface Schedule {
  /** Returns the time at which the next duty cycle starts, unless an event precedes it. */
  long getDueTimeNs();

  /** Returns whether events wait until the due time. */
  boolean isBatching();

  /** Waits from {@code nowNs} until an event arrives or the due time. It can return earlier. */
  void awaitEvent(long nowNs);

  /** Lets the next duty cycle send whatever the budget, for an agent that has its own core. */
  void endBatch();

  /** Returns whether any member has a caller that submits as soon as it has a result. */
  boolean hasClosedLoopCaller();

  /** Returns a number that changes with each step of an update in this member. */
  long getUpdateEventCount();

  /** Returns false if only a submission can be the next step of an update. */
  boolean isExpectingMessages();
}
