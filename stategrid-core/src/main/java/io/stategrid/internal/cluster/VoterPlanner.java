package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Voter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the voters: 3 on different hosts, or 5 in a large cluster.
 *
 * <p>With fewer than 3 hosts, processes that share a host fill the group, so that it still survives
 * a process crash. A process that holds no replicas is preferred to one on the same host that does:
 * it is less busy, and an owner's crash then needs no election. Members that own no partitions may
 * be short-lived clients, and never vote.
 */
final class VoterPlanner {
  /** Members that leave within this time of each other keep their roles for the next start. */
  static final long LEAVE_GRACE_NS = 200_000_000;

  static final int SMALL_GROUP_SIZE = 3;
  private static final int LARGE_GROUP_SIZE = 5;
  private static final int LARGE_GROUP_HOST_COUNT = 7;

  private VoterPlanner() {}

  /**
   * Returns the next configuration, which is {@code voters} itself if nothing changes.
   *
   * @param isBusy true for a voter that should give its role to an idle process on its host
   */
  static List<Voter> planVoters(
      ClusterState state, List<Voter> voters, FailureDetector detector, Predicate<Member> isBusy) {
    List<Member> candidates = new ArrayList<>();
    List<Voter> absentVoters = new ArrayList<>();
    List<Member> impairedVoters = new ArrayList<>();
    for (Voter voter : voters) {
      Member member = state.findMemberByNodeId(voter.nodeId());
      if (member == null) {
        absentVoters.add(voter);
      } else if (!member.hasCallerId()
          || detector.isReplaceable(member.memberId())
          || (detector.isStorageStalled(member.memberId())
              && member.state() != MemberState.LEAVING)) {
        impairedVoters.add(member);
      } else if (isSuitable(member, detector)
          && detector.getLeaveDurationNs(member.memberId()) < LEAVE_GRACE_NS) {
        candidates.add(member);
      }
    }
    List<Member> nonVoters = new ArrayList<>();
    for (Member member : state.members()) {
      if (member.state() == MemberState.UP
          && isSuitable(member, detector)
          && detector.isResponsive(member.memberId())
          && detector.hasConfirmedAdmission(member)
          && !candidates.contains(member)) {
        nonVoters.add(member);
      }
    }
    candidates.addAll(nonVoters);
    // A stalled or silent voter may return, and is preferred to a second voter on one host, whose
    // loss would end the quorum.
    candidates.addAll(impairedVoters);
    List<Member> chosen = chooseMembers(candidates, voters.size());
    for (Member nonVoter : nonVoters) {
      if (!isBusy.test(nonVoter)
          && !chosen.contains(nonVoter)
          && !detector.isQuarantined(nonVoter.memberId())) {
        replaceBusySibling(chosen, nonVoter, isBusy);
      }
    }
    List<Voter> planned = new ArrayList<>(chosen.stream().map(Member::toVoter).toList());
    for (Voter absent : absentVoters) {
      if (planned.size() < SMALL_GROUP_SIZE) {
        planned.add(absent); // It may return, and a smaller group tolerates no more failures.
      }
    }
    long responsiveCount =
        chosen.stream()
            .filter(member ->
                detector.isResponsive(member.memberId()) && !impairedVoters.contains(member))
            .count();
    boolean isUnchanged = planned.size() == voters.size() && planned.containsAll(voters);
    return isUnchanged || responsiveCount <= planned.size() / 2 ? voters : planned;
  }

  private static boolean isSuitable(Member member, FailureDetector detector) {
    return member.ownPartitions() && !detector.isStorageStalled(member.memberId());
  }

  /** Takes the earliest {@code candidates} on distinct hosts, then fills a small group. */
  private static List<Member> chooseMembers(List<Member> candidates, int currentSize) {
    Set<String> hostNames = new HashSet<>();
    List<Member> chosen = new ArrayList<>();
    for (Member candidate : candidates) {
      if (hostNames.add(candidate.hostName())) {
        chosen.add(candidate);
      }
    }
    int largeGroupHostCount =
        currentSize >= LARGE_GROUP_SIZE ? LARGE_GROUP_SIZE : LARGE_GROUP_HOST_COUNT;
    int size = chosen.size() >= largeGroupHostCount ? LARGE_GROUP_SIZE : SMALL_GROUP_SIZE;
    for (Member candidate : candidates) {
      if (chosen.size() < size && !chosen.contains(candidate)) {
        chosen.add(candidate);
      }
    }
    return new ArrayList<>(chosen.subList(0, Math.min(size, chosen.size())));
  }

  private static void replaceBusySibling(
      List<Member> chosen, Member idle, Predicate<Member> isBusy) {
    for (int i = 0; i < chosen.size(); i++) {
      if (chosen.get(i).hostName().equals(idle.hostName()) && isBusy.test(chosen.get(i))) {
        chosen.set(i, idle);
        return;
      }
    }
  }
}
