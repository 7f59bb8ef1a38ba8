package io.stategrid.internal.execution;

import io.stategrid.internal.cluster.Member;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** For how long each member has been running without interruption, in the states seen here. */
final class MemberUptimes {
  private static final long NOT_RUNNING = Long.MAX_VALUE;

  /** The member was running in the first state. */
  private static final long UNKNOWN_START = Long.MIN_VALUE;

  private Long2LongHashMap startTimesNs = new Long2LongHashMap(NOT_RUNNING);
  private boolean hasState;

  void setMembers(List<Member> members, long nowNs) {
    Long2LongHashMap newTimesNs = new Long2LongHashMap(NOT_RUNNING);
    for (Member member : members) {
      if (member.isRunning()) {
        newTimesNs.put(
            member.memberId(),
            startTimesNs.getOrDefault(member.memberId(), hasState ? nowNs : UNKNOWN_START));
      }
    }
    startTimesNs = newTimesNs;
    hasState = true;
  }

  /** See {@link io.stategrid.ProcessorContext#getMemberUptimeMs}. */
  long getUptimeMs(long memberId, long nowNs) {
    long startNs = startTimesNs.get(memberId);
    if (startNs == NOT_RUNNING) {
      return -1;
    }
    return startNs == UNKNOWN_START ? Long.MAX_VALUE : Math.max(0, nowNs - startNs) / 1_000_000;
  }
}
