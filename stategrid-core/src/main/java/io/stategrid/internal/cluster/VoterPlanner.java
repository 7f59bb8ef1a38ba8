package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.Voter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the voters: 3 on different hosts, or 5 from 5 hosts on.
 *
 * <p>A voter that no host can replace is dropped, because a restart of another voter would
 * otherwise wait for it: 3 become 2, and 5 become 4 while the second absent voter is still a
 * member. No group falls below 2, so that one lost disk never takes the whole state. Voters share a
 * host only as the cluster was created, because a restored host must count as one old disk.
 *
 * <p>A process that holds no replicas is preferred to one on the same host that does: it is less
 * busy, and an owner's crash then needs no election. Members that own no partitions may be
 * short-lived clients. They vote only as seeds of a new cluster, until others can.
 */
final class VoterPlanner {
  /** Members that leave within this time of each other keep their roles for the next start. */
  static final long LEAVE_GRACE_NS = 200_000_000;

  static final int MIN_GROUP_SIZE = 2;
  static final int SMALL_GROUP_SIZE = 3;
  private static final int REDUCED_LARGE_GROUP_SIZE = 4;
  private static final int LARGE_GROUP_SIZE = 5;

  private VoterPlanner() {}

  /**
   * Returns the next configuration, which is {@code voters} itself if nothing changes.
   *
   * @param witness the former third voter of a group of 2
   * @param isAwaitingRestarts whether absent voters are expected to start shortly
   * @param isBusy true for a voter that should give its role to an idle process on its host
   */
  static List<Voter> planVoters(
      ClusterState state,
      List<Voter> voters,
      @Nullable Voter witness,
      FailureDetector detector,
      boolean isAwaitingRestarts,
      Predicate<Member> isBusy) {
    List<Member> candidates = new ArrayList<>();
    List<Member> impairedVoters = new ArrayList<>();
    List<Member> healthyVoters = new ArrayList<>();
    List<Member> leavingVoters = new ArrayList<>();
    for (Voter voter : voters) {
      Member member = state.findMemberByNodeId(voter.nodeId());
      if (member == null || !member.hasCallerId()) {
        continue;
      }
      if (detector.getLeaveDurationNs(member.memberId()) >= LEAVE_GRACE_NS) {
        if (isHandingOver(state, member, detector)) {
          leavingVoters.add(member);
        }
        continue;
      }
      if (detector.isReplaceable(member.memberId()) || isDegraded(member, detector)) {
        impairedVoters.add(member);
      } else {
        healthyVoters.add(member);
        if (member.ownPartitions()) {
          candidates.add(member);
        }
      }
    }
    List<Member> degradedMembers = new ArrayList<>(impairedVoters);
    degradedMembers.removeIf(member ->
        detector.isReplaceable(member.memberId()) || detector.hasStallReport(member.memberId()));
    boolean hasDegradedVoter = !degradedMembers.isEmpty();
    List<Member> nonVoters = new ArrayList<>();
    for (Member member : state.members()) {
      if (!candidates.contains(member) && isSuitable(state, member, witness, detector)) {
        (isDegraded(member, detector) ? degradedMembers : nonVoters).add(member);
      }
    }
    removeDuplicateDirectories(candidates, nonVoters, detector);
    candidates.addAll(nonVoters);

    List<Member> chosen = chooseMembers(candidates, impairedVoters, voters.size(), detector);
    // Without this vote, one pause of another voter would end the handover.
    if (chosen.size() == MIN_GROUP_SIZE) {
      leavingVoters.forEach(member -> ReplicaSet.addOnNewHost(chosen, member, SMALL_GROUP_SIZE));
    }
    // A third voter with a degraded link is better than none.
    if (chosen.size() == MIN_GROUP_SIZE) {
      degradedMembers.forEach(member -> ReplicaSet.addOnNewHost(chosen, member, SMALL_GROUP_SIZE));
    }
    // A working vote moves only in a change of its own, which a failure of its receiver survives.
    if (voters.size() > 1 && isSameGroup(chosen, voters)) {
      replaceBusyVoter(chosen, nonVoters, detector, isBusy);
    }

    for (Member voter : healthyVoters) {
      if (chosen.size() < Math.min(voters.size(), MIN_GROUP_SIZE) && !chosen.contains(voter)) {
        chosen.add(voter);
      }
    }
    List<Voter> planned = chosen.stream().map(Member::toVoter).toList();
    long responsiveCount =
        chosen.stream()
            .filter(member ->
                detector.isResponsive(member.memberId()) && !detector.isImpaired(member.memberId()))
            .count();

    // A group of 2 tolerates no crash. It is better only if the third voter alone cannot vote.
    boolean keepsThirdVoter =
        isAwaitingRestarts
            || hasDegradedVoter
            || healthyVoters.stream().anyMatch(voter -> detector.hasStallReport(voter.memberId()));
    int minSize = Math.min(voters.size(), keepsThirdVoter ? SMALL_GROUP_SIZE : MIN_GROUP_SIZE);
    return isSameGroup(chosen, voters)
            || planned.size() < minSize
            || responsiveCount <= planned.size() / 2
        ? voters
        : planned;
  }

  /** Returns whether a leaving member can vote, and has replicas that the other hosts will take. */
  private static boolean isHandingOver(
      ClusterState state, Member member, FailureDetector detector) {
    return !detector.isReplaceable(member.memberId())
        && !isDegraded(member, detector)
        && Availability.countOwnerHosts(state) > state.requiredBackups()
        && state.assignments().stream().anyMatch(row -> row.hasDirectoryOf(member));
  }

  private static boolean isDegraded(Member member, FailureDetector detector) {
    return detector.isImpaired(member.memberId())
        || detector.getHostHealth().findVerdict(member.memberId()) != null;
  }

  /** Returns whether {@code member} is a voter, or runs on a voter's moved directory. */
  static boolean hasVote(List<Voter> voters, Member member) {
    return voters.contains(member.toVoter())
        || Proposal.findIndex(voters, member.formerNodeId()) >= 0;
  }

  /** Returns whether {@code member} is a voter that the group can do without, or can replace. */
  static boolean hasTransferableVote(ClusterState state, List<Voter> voters, Member member) {
    if (!hasVote(voters, member)) {
      return false;
    }
    int stayingVoterCount = 0;
    Set<String> hostNames = new HashSet<>();
    for (Member other : state.members()) {
      if (!member.answersFor(other.nodeId())
          && other.hasCallerId()
          && other.state() != MemberState.LEAVING) {
        boolean isVoter = Proposal.findIndex(voters, other.nodeId()) >= 0;
        stayingVoterCount += isVoter ? 1 : 0;
        if (isVoter || (other.state() == MemberState.UP && other.ownPartitions())) {
          hostNames.add(other.hostName());
        }
      }
    }
    return Math.max(stayingVoterCount, hostNames.size()) >= Math.min(voters.size(), MIN_GROUP_SIZE);
  }

  /**
   * Returns whether {@code member} may be given a vote, apart from its link. A process whose join
   * fails exits, so one that has not joined qualifies only if the partitions wait for it anyway, or
   * if it is the {@code witness} and its link delays the join.
   */
  private static boolean isSuitable(
      ClusterState state, Member member, @Nullable Voter witness, FailureDetector detector) {
    long memberId = member.memberId();
    return member.state() == MemberState.UP
        && member.ownPartitions()
        && !detector.hasStallReport(memberId)
        && detector.isResponsive(memberId)
        && detector.hasConfirmedAdmission(member)
        && (detector.hasJoined(memberId)
            || (witness != null
                && witness.nodeId() == member.nodeId()
                && detector.isImpaired(memberId))
            || state.assignments().stream().anyMatch(row -> isAwaitedBy(row, member)));
  }

  private static boolean isAwaitedBy(Assignment assignment, Member member) {
    ReplicaSet active = assignment.active();
    return active == null
        || active.getReplicas().stream().anyMatch(replica -> member.answersFor(replica.nodeId()));
  }

  /**
   * Keeps either a voter or its moved directory, whose loss would otherwise count as that of two.
   */
  private static void removeDuplicateDirectories(
      List<Member> voters, List<Member> nonVoters, FailureDetector detector) {
    for (Member voter : List.copyOf(voters)) {
      Predicate<Member> isSuccessor = member -> member.formerNodeId() == voter.nodeId();
      if (detector.isResponsive(voter.memberId())) {
        nonVoters.removeIf(isSuccessor);
      } else if (nonVoters.stream().anyMatch(isSuccessor)) {
        voters.remove(voter);
      }
    }
  }

  /** Takes the earliest {@code candidates} on distinct hosts. */
  private static List<Member> chooseMembers(
      List<Member> candidates,
      List<Member> impairedVoters,
      int currentSize,
      FailureDetector detector) {
    List<Member> chosen = new ArrayList<>();
    candidates.forEach(member -> ReplicaSet.addOnNewHost(chosen, member, LARGE_GROUP_SIZE));
    if (currentSize >= REDUCED_LARGE_GROUP_SIZE) {
      // An absent voter is removed within seconds. One that runs but cannot vote would stay for
      // good, and three others tolerate a crash only without it.
      boolean hasSmallGroup = chosen.size() == SMALL_GROUP_SIZE;
      impairedVoters.stream()
          .filter(member ->
              !hasSmallGroup
                  || detector.isReplaceable(member.memberId())
                  || !detector.isImpaired(member.memberId()))
          .forEach(member -> ReplicaSet.addOnNewHost(chosen, member, REDUCED_LARGE_GROUP_SIZE));
    } else if (chosen.size() == REDUCED_LARGE_GROUP_SIZE) {
      chosen.removeLast(); // A small group grows only when there are hosts for a large one.
    }
    return chosen;
  }

  private static boolean isSameGroup(List<Member> members, List<Voter> voters) {
    return members.size() == voters.size()
        && members.stream().map(Member::toVoter).allMatch(voters::contains);
  }

  private static void replaceBusyVoter(
      List<Member> chosen,
      List<Member> nonVoters,
      FailureDetector detector,
      Predicate<Member> isBusy) {
    for (Member idle : nonVoters) {
      if (isBusy.test(idle)
          || !detector.hasJoined(idle.memberId())
          || detector.isQuarantined(idle.memberId())) {
        continue;
      }
      for (int i = 0; i < chosen.size(); i++) {
        if (chosen.get(i).hostName().equals(idle.hostName()) && isBusy.test(chosen.get(i))) {
          chosen.set(i, idle);
          return;
        }
      }
    }
  }
}
