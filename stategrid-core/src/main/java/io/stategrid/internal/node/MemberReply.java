package io.stategrid.internal.node;

import io.stategrid.MemberStatistics;
import io.stategrid.internal.partition.WritableLog;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What one member knows at first hand. An operator command checks the committed cluster state
 * against it, because that state says nothing of what has happened since its commit.
 *
 * @param requestId from the request
 * @param clusterId 0 if the member knows no cluster
 * @param stateVersion the version of the member's committed cluster state, or 0
 * @param coordinatorMemberId the coordinator that it is in contact with, or 0
 * @param writableLogs the partitions for which it is a primary with a lease
 * @param removedMembers the members whose failure and removal it has seen
 * @param exitedMemberIds the failed members of its host whose processes have certainly ended
 * @param faultyLinkHostNames the hosts to which its direct link does not carry long messages
 */
public record MemberReply(
    long requestId,
    long clusterId,
    long stateVersion,
    long coordinatorMemberId,
    List<WritableLog> writableLogs,
    List<RemovedMember> removedMembers,
    List<Long> exitedMemberIds,
    List<String> faultyLinkHostNames,
    MemberStatistics statistics) {

  /** A member that failed without leaving, and was removed {@code elapsedNs} ago. */
  public record RemovedMember(
      long memberId,
      String hostName,
      InetSocketAddress address,
      boolean ownPartitions,
      long elapsedNs) {}
}
