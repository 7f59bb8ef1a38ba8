package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.Voter;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * When each voter last answered a heartbeat of this member. A voter that has restarted since the
 * configuration named it does not count, because a majority with it may be no quorum.
 */
final class VoterReplies {
  private static final long NOT_A_VOTER = Long.MAX_VALUE;
  private static final long NO_REPLY = Long.MIN_VALUE;

  private final long localMemberId;
  private Long2LongHashMap replyTimesNs = new Long2LongHashMap(NOT_A_VOTER);
  private List<Voter> voters = List.of();
  private List<Voter> previousVoters = List.of();

  VoterReplies(long localMemberId) {
    this.localMemberId = localMemberId;
  }

  void setVoters(Proposal proposal) {
    voters = proposal.voters();
    previousVoters = proposal.previousVoters();
    Long2LongHashMap earlierTimesNs = replyTimesNs;
    replyTimesNs = new Long2LongHashMap(NOT_A_VOTER);
    Stream.concat(voters.stream(), previousVoters.stream())
        .mapToLong(Voter::memberId)
        .forEach(id -> replyTimesNs.put(id, earlierTimesNs.getOrDefault(id, NO_REPLY)));
  }

  void recordReply(long memberId, long nowNs) {
    replyTimesNs.replace(memberId, nowNs);
  }

  boolean hasQuorumSince(long startNs) {
    return hasMajoritySince(voters, startNs)
        && (previousVoters.isEmpty() || hasMajoritySince(previousVoters, startNs));
  }

  private boolean hasMajoritySince(List<Voter> group, long startNs) {
    int replyCount = 0;
    for (Voter voter : group) {
      if (voter.memberId() == localMemberId || replyTimesNs.get(voter.memberId()) >= startNs) {
        replyCount++;
      }
    }
    return replyCount > group.size() / 2;
  }
}
