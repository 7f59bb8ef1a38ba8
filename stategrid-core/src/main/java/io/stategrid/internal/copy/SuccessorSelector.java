package io.stategrid.internal.copy;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.protocol.MemberContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, for the host's writer, the process that takes over from it, and decides whether that
 * should happen now. The choice is advice: any number of processes may write a copy each.
 */
final class SuccessorSelector {
  private static final long CANDIDATE_TIMEOUT_NS = 3 * Candidacy.REPORT_INTERVAL_NS;

  /** A candidate must be better for this long: a new member may be about to become an owner. */
  private static final long HANDOVER_DELAY_NS = 500_000_000;

  /** An owner notices a new writer first. Its siblings that sleep have reported after this long. */
  private static final long SECOND_CHOICE_DELAY_NS = 150_000_000;

  private record Candidate(long memberId, int priority, long firstReportNs, long expiryNs) {}

  private final MemberContext context;
  private final List<Candidate> candidates = new ArrayList<>();
  private @Nullable Candidate successor;
  private long handoverTimeNs = Long.MAX_VALUE;

  SuccessorSelector(MemberContext context) {
    this.context = context;
  }

  /** Records a report of {@link Candidacy}. */
  void addCandidate(long memberId, int priority) {
    long nowNs = context.getNowNs();
    long firstReportNs = nowNs;
    for (int i = candidates.size() - 1; i >= 0; i--) {
      if (candidates.get(i).memberId() == memberId) {
        Candidate previous = candidates.remove(i);
        firstReportNs = nowNs > previous.expiryNs() ? nowNs : previous.firstReportNs();
      }
    }
    if (priority != 0) {
      candidates.add(
          new Candidate(memberId, priority, firstReportNs, nowNs + CANDIDATE_TIMEOUT_NS));
    }
  }

  /**
   * Chooses {@code memberId} without a report, until one arrives or would have expired. A {@code
   * priority} of 0, which a leaving writer has, chooses nobody.
   */
  void assumeSuccessor(long memberId, int priority) {
    if (priority != 0) {
      addCandidate(memberId, priority);
      successor = candidates.getLast();
    }
  }

  /**
   * Returns the successor, or 0 if there is no candidate. One for which {@code hasCopy} holds may
   * be silent or down until it is removed: its replacement would cost an import.
   */
  long selectSuccessor(ClusterState state, LongPredicate hasCopy) {
    Candidate previous = null;
    Candidate best = null;
    for (int i = candidates.size() - 1; i >= 0; i--) {
      Candidate candidate = candidates.get(i);
      Member member = state.findMember(candidate.memberId());
      boolean isSuccessor = successor != null && successor.memberId() == candidate.memberId();
      if (isSuccessor && member != null && hasCopy.test(candidate.memberId())) {
        previous = candidate;
      } else if (context.getNowNs() > candidate.expiryNs()) {
        candidates.remove(i);
      } else if (member != null && member.isRunning()) {
        if ((best == null || candidate.priority() > best.priority()) && isSelectable(candidate)) {
          best = candidate;
        }
        previous = isSuccessor ? candidate : previous;
      }
    }
    boolean keepsPrevious =
        previous != null
            && (best == null || !Candidacy.isClearlyHigher(best.priority(), previous.priority()));
    successor = keepsPrevious ? previous : best;
    return successor == null ? 0 : successor.memberId();
  }

  private boolean isSelectable(Candidate candidate) {
    return Candidacy.isFirstChoice(candidate.priority())
        || context.getNowNs() - candidate.firstReportNs() >= SECOND_CHOICE_DELAY_NS;
  }

  /** Returns whether the successor should now replace a writer that has {@code priority}. */
  boolean isHandoverDue(int priority) {
    if (successor == null || !Candidacy.isClearlyHigher(successor.priority(), priority)) {
      handoverTimeNs = Long.MAX_VALUE;
      return false;
    }
    handoverTimeNs = Math.min(handoverTimeNs, context.getNowNs() + HANDOVER_DELAY_NS);
    return priority == 0 || context.getNowNs() >= handoverTimeNs;
  }
}
