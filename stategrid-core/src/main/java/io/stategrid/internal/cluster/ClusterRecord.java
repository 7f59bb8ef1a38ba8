package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogCodec;
import io.stategrid.internal.cluster.Assignment.LogPosition;
import io.stategrid.internal.cluster.HostCodec.Host;
import io.stategrid.internal.consensus.Ballot;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * The value of the replicated register.
 *
 * <p>What changes least comes first, so that consecutive values share a long prefix, which a
 * broadcast omits. Numbers without a type are varints.
 *
 * <pre>
 * formatVersion u8 | clusterId i64 | requiredBackups | catalog (absent in format version 2)
 * count | formerCluster* (absent in format version 2)
 * (1 | member identity)* | 0
 * (state | callerId | formerNodeId (absent in format version 2)) for each member
 * lineage | rollbackSource (both absent before format version 5)
 * lossEpoch (absent before format version 6)
 * nextCallerId | isStopping u8 | isStopped u8 | falseSuspicionScore
 * count | slowHost* (before format version 7: partition weights, which are ignored)
 * partitionCount | assignment*
 * savedVersion | count | restoredMemberId* of the lineage (absent before format version 5)
 * lostState of the lineage (absent if it has none)
 *
 * assignment: hasActive u8 | set? | count | set* | count | replica* | logState u8 | (epoch | index)?
 * logState:   1 if the log is unproven, and its position follows; 2 if the repair is deferred
 * set:        epoch | replica | count | replica* | requiredAcks | acceptLoss u8
 *             | (count | awaitedNodeId i64*)? (absent before format version 5)
 * replica:    member index + 1, or 0 | memberId i64 | nodeId i64
 * </pre>
 *
 * @param clusterId random and not 0; chosen when the cluster is created, and by each {@link
 *     VoterRecovery}
 * @param formerClusters the earlier ids whose directories may still join
 * @param state its version is the proposal's, and is not encoded
 * @param isStopped a cluster stop is complete: every member exits
 * @param falseSuspicionScore passes the damping of an overloaded cluster to the next coordinator
 * @param slowHosts the verdicts of {@link HostHealth}, for operators and the next coordinator
 */
record ClusterRecord(
    long clusterId,
    List<FormerCluster> formerClusters,
    ClusterState state,
    boolean isStopped,
    int falseSuspicionScore,
    List<SlowHost> slowHosts,
    Lineage lineage) {
  private static final int FORMAT_VERSION = 7;
  private static final int SLOW_HOSTS_FORMAT_VERSION = 7;
  private static final int LINEAGE_FORMAT_VERSION = 5;
  private static final int UNRELEASED_FORMAT_VERSION = 4;
  private static final int OLDEST_FORMAT_VERSION = 2;
  private static final int UNPROVEN_LOG = 1;
  private static final int DEFERRED_REPAIR = 2;
  private static final List<Ownership> OWNERSHIPS = List.of(Ownership.values());
  private static final List<MemberState> MEMBER_STATES = List.of(MemberState.values());

  /** Returns the first record of a cluster. */
  static ClusterRecord createFirst(long clusterId, ClusterState state) {
    return new ClusterRecord(clusterId, List.of(), state, false, 0, List.of(), Lineage.EMPTY);
  }

  ClusterRecord withLineage(Lineage newLineage, ClusterState newState) {
    return new ClusterRecord(
        clusterId, formerClusters, newState, isStopped, falseSuspicionScore, slowHosts, newLineage);
  }

  /** Returns the former ids, without those whose directories this cluster may only have copied. */
  List<Long> listReplacedClusterIds() {
    return formerClusters.stream()
        .filter(former -> !former.addresses().isEmpty())
        .map(FormerCluster::clusterId)
        .toList();
  }

  /** Returns whether the sender's committed state may have led to this one. */
  boolean descendsFrom(Heartbeat heartbeat) {
    return lineage.includes(
        heartbeat.lineageHead().termId(), heartbeat.lineageVersion(), state.version());
  }

  /**
   * Returns the last state that is certainly committed, for a member that has accepted this record
   * with {@code ballot} and knows of {@code committedVersion}.
   */
  Lineage.StateId findCommittedState(Ballot ballot, long committedVersion) {
    long termId = lineage.getHead().termId();
    if (committedVersion == ballot.version()) {
      return new Lineage.StateId(termId, committedVersion);
    }
    // A later leader repeats the record under a new version, before it knows of any commit.
    boolean isFirstProposal =
        state.members().stream()
            .anyMatch(member -> Lineage.getTermId(member.memberId(), ballot.term()) == termId);
    return lineage.findStateBefore(
        isFirstProposal || lineage.terms().isEmpty()
            ? ballot.version()
            : lineage.terms().getLast().firstVersion());
  }

  /** Returns whether the sender's state is from a rollback that this history has undone. */
  boolean hasUndoneRollbackOf(Heartbeat heartbeat) {
    Lineage.StateId lostState = heartbeat.lineageHead().lostState();
    return lostState != null
        && !lostState.equals(lineage.lostState())
        && !descendsFrom(heartbeat)
        && lineage.includes(lostState.termId(), lostState.version(), state.version());
  }

  byte[] encode() {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    writer.writeLong(clusterId).writeVarint(state.requiredBackups());
    CatalogCodec.write(writer, state.catalog());
    writer.writeList(formerClusters, former -> former.write(writer));
    Long2LongHashMap references = new Long2LongHashMap(0);
    HostCodec hosts = new HostCodec();
    ProcessorSetCodec processorSets = new ProcessorSetCodec();
    for (Member member : state.members()) {
      references.put(member.memberId(), references.size() + 1L);
      writeIdentity(writer.writeBoolean(true), member, hosts, processorSets);
    }
    writer.writeBoolean(false);
    for (Member member : state.members()) {
      writer
          .writeVarint(MEMBER_STATES.indexOf(member.state()))
          .writeVarint(member.callerId())
          .writeVarint(member.formerNodeId());
    }
    lineage.write(writer);
    writer.writeString(state.rollbackSource()).writeVarint(state.lossEpoch());
    writer.writeVarint(state.nextCallerId()).writeBoolean(state.isStopping());
    writer.writeBoolean(isStopped).writeVarint(falseSuspicionScore);
    writer.writeList(slowHosts, slowHost -> slowHost.write(writer));
    writer.writeList(state.assignments(), row -> writeAssignment(writer, row, references));
    writer.writeVarint(lineage.savedVersion());
    writer.writeList(lineage.restoredMemberIds(), writer::writeLong);
    if (lineage.lostState() != null) {
      lineage.lostState().write(writer);
    }
    return writer.toByteArray();
  }

  static ClusterRecord decode(Proposal proposal) {
    return decode(proposal, Catalog.EMPTY);
  }

  /** Decodes a record, but not its catalog if that equals {@code knownCatalog}. */
  static ClusterRecord decode(Proposal proposal, Catalog knownCatalog) {
    WireReader reader = new WireReader(proposal.value());
    int formatVersion = reader.readFormatVersion(OLDEST_FORMAT_VERSION, FORMAT_VERSION);
    if (formatVersion == UNRELEASED_FORMAT_VERSION) {
      throw new WireFormatException("no release has written formatVersion=" + formatVersion);
    }
    boolean isOldestFormat = formatVersion == OLDEST_FORMAT_VERSION;
    long clusterId = reader.readLong();
    int requiredBackups = reader.readInt();
    Catalog catalog = isOldestFormat ? Catalog.EMPTY : CatalogCodec.read(reader, knownCatalog);
    List<FormerCluster> formerClusters =
        isOldestFormat
            ? List.of()
            : reader.readList(
                () -> FormerCluster.read(reader, formatVersion >= LINEAGE_FORMAT_VERSION));
    List<Member> members = new ArrayList<>();
    HostCodec hosts = new HostCodec();
    ProcessorSetCodec processorSets = new ProcessorSetCodec();
    while (reader.readBoolean()) {
      members.add(readIdentity(reader, formatVersion, hosts, processorSets));
    }
    members.replaceAll(member ->
        member
            .withState(reader.readChoice(MEMBER_STATES), reader.readInt())
            .withFormerNodeId(isOldestFormat ? 0 : reader.readVarint()));
    boolean hasLineage = formatVersion >= LINEAGE_FORMAT_VERSION;
    Lineage lineage = hasLineage ? Lineage.read(reader) : Lineage.EMPTY;
    String rollbackSource = hasLineage ? reader.readString() : "";
    long lossEpoch = formatVersion > LINEAGE_FORMAT_VERSION ? reader.readVarint() : 0;
    int nextCallerId = reader.readInt();
    boolean isStopping = reader.readBoolean();
    boolean isStopped = reader.readBoolean();
    int falseSuspicionScore = reader.readInt();
    List<SlowHost> slowHosts = List.of();
    if (formatVersion >= SLOW_HOSTS_FORMAT_VERSION) {
      slowHosts = reader.readList(() -> SlowHost.read(reader));
    } else {
      reader.readList(reader::readInt);
    }
    List<Assignment> assignments =
        reader.readList(() -> readAssignment(reader, formatVersion, members));
    if (hasLineage) {
      lineage = lineage.withDirectories(reader.readVarint(), reader.readList(reader::readLong));
    }
    if (!rollbackSource.isEmpty() && reader.hasRemaining()) {
      lineage = lineage.withLostState(Lineage.StateId.read(reader));
    }

    long version = proposal.ballot().version();
    return new ClusterRecord(
        clusterId,
        formerClusters,
        new ClusterState(
            version,
            requiredBackups,
            isStopping,
            nextCallerId,
            members,
            assignments,
            catalog,
            rollbackSource,
            lossEpoch),
        isStopped,
        falseSuspicionScore,
        slowHosts,
        lineage);
  }

  /** Writes what a process says about itself. */
  static void writeSender(WireWriter writer, Member sender) {
    writeIdentity(writer, sender, new HostCodec(), new ProcessorSetCodec());
    writer.writeVarint(sender.formerNodeId());
  }

  /** Reads what {@link #writeSender} wrote, as a member that is up and has no caller id. */
  static Member readSender(WireReader reader) {
    return readIdentity(reader, FORMAT_VERSION, new HostCodec(), new ProcessorSetCodec())
        .withFormerNodeId(reader.readVarint());
  }

  /** Writes the components of {@code member} that rarely change. */
  private static void writeIdentity(
      WireWriter writer, Member member, HostCodec hosts, ProcessorSetCodec processorSets) {
    writer.writeLong(member.memberId()).writeLong(member.nodeId());
    hosts.write(writer, new Host(member.hostName(), member.machineId(), member.isHostNameSet()));
    writer.writeLong(member.hostInstanceId()).writeAddress(member.address());
    processorSets.write(
        writer.writeVarint(OWNERSHIPS.indexOf(member.ownership())), member.processorIds());
  }

  private static Member readIdentity(
      WireReader reader, int formatVersion, HostCodec hosts, ProcessorSetCodec processorSets) {
    long memberId = reader.readLong();
    long nodeId = reader.readLong();
    Host host = hosts.read(reader, formatVersion);
    return new Member(
        memberId,
        nodeId,
        host.name(),
        host.machineId(),
        host.isNameSet(),
        reader.readLong(),
        reader.readAddress(),
        0,
        reader.readChoice(OWNERSHIPS),
        processorSets.read(reader),
        MemberState.UP,
        0);
  }

  private static void writeAssignment(
      WireWriter writer, Assignment row, Long2LongHashMap references) {
    ReplicaSet active = row.active();
    writer.writeBoolean(active != null);
    if (active != null) {
      writeSet(writer, active, references);
    }
    writer.writeList(row.proposed(), set -> writeSet(writer, set, references));
    writer.writeList(row.learners(), learner -> writeReplica(writer, learner, references));
    LogPosition unprovenLog = row.unprovenLog();
    if (unprovenLog == null) {
      writer.writeByte(row.isRepairDeferred() ? DEFERRED_REPAIR : 0);
    } else {
      writer.writeByte(UNPROVEN_LOG);
      writer.writeVarint(unprovenLog.epoch()).writeVarint(unprovenLog.index());
    }
  }

  private static Assignment readAssignment(
      WireReader reader, int formatVersion, List<Member> members) {
    ReplicaSet active = reader.readBoolean() ? readSet(reader, formatVersion, members) : null;
    List<ReplicaSet> proposed = reader.readList(() -> readSet(reader, formatVersion, members));
    List<ReplicaId> learners = reader.readList(() -> readReplica(reader, members));
    int logState = reader.readIndex(DEFERRED_REPAIR + 1);
    LogPosition unprovenLog =
        logState == UNPROVEN_LOG ? new LogPosition(reader.readVarint(), reader.readVarint()) : null;
    return new Assignment(active, proposed, learners, unprovenLog, logState == DEFERRED_REPAIR);
  }

  private static void writeSet(WireWriter writer, ReplicaSet set, Long2LongHashMap references) {
    writeReplica(writer.writeVarint(set.epoch()), set.primary(), references);
    writer.writeList(set.backups(), backup -> writeReplica(writer, backup, references));
    writer.writeVarint(set.requiredAcks()).writeBoolean(set.acceptLoss());
    if (set.acceptLoss()) {
      writer.writeList(set.awaitedNodeIds(), writer::writeLong);
    }
  }

  private static ReplicaSet readSet(WireReader reader, int formatVersion, List<Member> members) {
    ReplicaSet set =
        new ReplicaSet(
            reader.readInt(),
            readReplica(reader, members),
            reader.readList(() -> readReplica(reader, members)),
            reader.readInt(),
            reader.readBoolean());
    return set.acceptLoss() && formatVersion >= LINEAGE_FORMAT_VERSION
        ? set.withAwaitedNodes(reader.readList(reader::readLong))
        : set;
  }

  private static void writeReplica(
      WireWriter writer, ReplicaId replica, Long2LongHashMap references) {
    long reference = references.get(replica.memberId());
    writer.writeVarint(reference);
    if (reference == 0) {
      writer.writeLong(replica.memberId()).writeLong(replica.nodeId());
    }
  }

  private static ReplicaId readReplica(WireReader reader, List<Member> members) {
    int reference = reader.readIndex(members.size() + 1);
    return reference == 0
        ? new ReplicaId(reader.readLong(), reader.readLong())
        : members.get(reference - 1).toReplicaId();
  }
}
