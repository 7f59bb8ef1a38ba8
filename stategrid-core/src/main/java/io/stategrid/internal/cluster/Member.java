package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.internal.config.Machine;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.consensus.NodeLocation;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * One start of one process.
 *
 * @param memberId random for each start; never 0
 * @param nodeId identifies the data directory, and survives restarts
 * @param hostName the failure domain
 * @param machineId equal for the members of one machine, until it reboots; 0 if it is unknown
 * @param isHostNameSet false if {@link HostNames} chooses the host name
 * @param hostInstanceId equal for processes that share rings and a clock
 * @param address where the member receives datagrams
 * @param callerId assigned at admission and never reused; 0 once the member has expired
 * @param ownership whether the member may hold replicas
 * @param processorIds the sorted ids of its processors; empty with {@link Ownership#NONE}
 * @param state the coordinator's view of the member
 * @param formerNodeId the id for which its moved directory also answers, or 0; see {@link
 *     NodeIdentity}
 */
public record Member(
    long memberId,
    long nodeId,
    String hostName,
    long machineId,
    boolean isHostNameSet,
    long hostInstanceId,
    InetSocketAddress address,
    int callerId,
    Ownership ownership,
    List<Integer> processorIds,
    MemberState state,
    long formerNodeId) {

  /** Describes this process before its admission. */
  static Member createLocal(GridConfig config, long memberId, long nodeId, long hostInstanceId) {
    return new Member(
        memberId,
        nodeId,
        config.getHostName(),
        Machine.readId(),
        config.isHostNameSet(),
        hostInstanceId,
        config.getAdvertisedAddress(),
        0,
        config.isOwnPartitions() ? Ownership.OWNER : Ownership.NONE,
        config.isOwnPartitions()
            ? config.getProcessors().stream().map(Processor::getId).sorted().toList()
            : List.of(),
        MemberState.UP,
        0);
  }

  /** Returns whether the member may be given replicas and a vote. */
  public boolean ownPartitions() {
    return ownership == Ownership.OWNER;
  }

  /** Returns whether the member is believed to be running, which includes a leaving member. */
  public boolean isRunning() {
    return state != MemberState.DOWN;
  }

  /** Returns whether the member has been admitted and has not expired since. */
  public boolean hasCallerId() {
    return callerId > 0;
  }

  /** Returns the identity under which this member appears in replica sets. */
  public ReplicaId toReplicaId() {
    return new ReplicaId(memberId, nodeId);
  }

  /**
   * Returns whether the member runs on the directory {@code directoryId}, or on one moved from it.
   */
  boolean answersFor(long directoryId) {
    return nodeId == directoryId || formerNodeId == directoryId;
  }

  /** Returns whether both members fail together, although their own host names may differ. */
  boolean isOnHostOf(Member other) {
    return hostName.equals(other.hostName)
        || (isOnMachineOf(other) && !(isHostNameSet && other.isHostNameSet));
  }

  boolean isOnMachineOf(Member other) {
    return machineId != 0 && machineId == other.machineId;
  }

  String formatName() {
    return "the member at %s on host %s".formatted(SettingParser.formatAddress(address), hostName);
  }

  NodeLocation toLocation() {
    return new NodeLocation(nodeId, formerNodeId, address);
  }

  Voter toVoter() {
    return new Voter(nodeId, memberId, address);
  }

  Member withHostName(String name) {
    return new Member(
        memberId,
        nodeId,
        name,
        machineId,
        isHostNameSet,
        hostInstanceId,
        address,
        callerId,
        ownership,
        processorIds,
        state,
        formerNodeId);
  }

  Member withOwnership(Ownership newOwnership) {
    return new Member(
        memberId,
        nodeId,
        hostName,
        machineId,
        isHostNameSet,
        hostInstanceId,
        address,
        callerId,
        newOwnership,
        processorIds,
        state,
        formerNodeId);
  }

  Member withState(MemberState newState, int newCallerId) {
    return new Member(
        memberId,
        nodeId,
        hostName,
        machineId,
        isHostNameSet,
        hostInstanceId,
        address,
        newCallerId,
        ownership,
        processorIds,
        newState,
        formerNodeId);
  }

  Member withFormerNodeId(long newFormerNodeId) {
    return newFormerNodeId == formerNodeId
        ? this
        : new Member(
            memberId,
            nodeId,
            hostName,
            machineId,
            isHostNameSet,
            hostInstanceId,
            address,
            callerId,
            ownership,
            processorIds,
            state,
            newFormerNodeId);
  }
}
