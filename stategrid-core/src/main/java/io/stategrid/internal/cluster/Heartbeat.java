package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.JoinRequest;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a member tells the coordinator; also its request for discovery and admission. It
 * is encoded in the order of its components.
 *
 * @param sender the identity only
 * @param partitionCount the sender's setting
 * @param requiredBackups the sender's setting
 * @param sequence rises with each heartbeat
 * @param version the sender's committed version, or 0
 * @param lineageHead identifies the state of that version
 * @param nextCallerId from the sender's committed state: it has seen every earlier admission
 * @param unansweredNs for how long no other host has answered the sender, which reveals one-way
 *     isolation
 * @param longestPauseNs from the sender's {@link PauseMeter}
 * @param flags a combination of this class's constants
 * @param reports the conditions of the sender's replicas
 * @param joinRequest null unless the sender knows a coordinator and is not admitted
 * @param lossAcceptance an operator's request that has not expired, or null
 * @param replacedClusterId 0, or the receiver's cluster, from which the sender's was recovered
 * @param startVersion the result of the sender's {@link NodeIdentity#retainStartVersion}, or 0
 * @param savedVersion the version that it has synced
 * @param lineageVersion the version that {@code lineageHead} describes. It exceeds {@code version}
 *     if the sender only holds a proposal that follows it.
 */
record Heartbeat(
    Member sender,
    int partitionCount,
    int requiredBackups,
    long sequence,
    long version,
    Lineage.Head lineageHead,
    int nextCallerId,
    long unansweredNs,
    long longestPauseNs,
    int flags,
    List<Report> reports,
    @Nullable JoinRequest joinRequest,
    @Nullable LossAcceptance lossAcceptance,
    long replacedClusterId,
    long startVersion,
    long savedVersion,
    long lineageVersion) {

  static final int LEAVING = 1;
  static final int STOP_CLUSTER = 2;

  static final int NEEDS_STATE = 8;

  /** Nothing has reached the sender at its advertised address yet, so that may be another's. */
  static final int NEVER_ANSWERED = 16;

  /** The sender has never been able to read every partition, so its join may still fail. */
  static final int JOINING = 64;

  /** The sender is not admitted yet, and its saved state names it as a voter. */
  static final int RESTARTED_VOTER = 128;

  /** The sender is leaving, and must stay a member until a sibling writes its host's copy. */
  static final int HANDING_OVER_COPY = 256;

  /**
   * The sender writes its host's shared copy or the standby, so it is a last choice as an owner.
   */
  static final int WRITES_COPY = 512;

  private static final long MIN_INTERVAL_NS = 40_000_000;

  /** Limits the coordinator to 1,250 heartbeats and as many replies per second. */
  private static final long INTERVAL_PER_MEMBER_NS = 800_000;

  /** Creates a heartbeat for the sender's own cluster. */
  Heartbeat(
      Member sender,
      int partitionCount,
      int requiredBackups,
      long sequence,
      long version,
      Lineage.Head lineageHead,
      int nextCallerId,
      long unansweredNs,
      long longestPauseNs,
      int flags,
      List<Report> reports,
      @Nullable JoinRequest joinRequest,
      @Nullable LossAcceptance lossAcceptance) {
    this(
        sender,
        partitionCount,
        requiredBackups,
        sequence,
        version,
        lineageHead,
        nextCallerId,
        unansweredNs,
        longestPauseNs,
        flags,
        reports,
        joinRequest,
        lossAcceptance,
        0,
        0,
        0,
        version);
  }

  /** Returns the time between the heartbeats of a member that has nothing new to report. */
  static long getIntervalNs(int memberCount) {
    return Math.max(MIN_INTERVAL_NS, memberCount * INTERVAL_PER_MEMBER_NS);
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  void write(WireWriter writer) {
    ClusterRecord.writeSender(writer, sender);
    writer.writeVarint(partitionCount).writeVarint(requiredBackups).writeVarint(sequence);
    lineageHead.write(writer.writeVarint(version));
    writer.writeVarint(nextCallerId).writeVarint(unansweredNs);
    writer
        .writeVarint(longestPauseNs)
        .writeVarint(flags)
        .writeList(reports, report -> report.write(writer));
    writer.writeBoolean(joinRequest != null);
    if (joinRequest != null) {
      joinRequest.write(writer);
    }
    writer.writeBoolean(lossAcceptance != null);
    if (lossAcceptance != null) {
      lossAcceptance.write(writer);
    }
    writer.writeVarint(replacedClusterId).writeVarint(startVersion).writeVarint(savedVersion);
    writer.writeVarint(lineageVersion);
  }

  static Heartbeat read(WireReader reader, ReportCache reportCache, Catalog knownDeclarations) {
    Member sender = ClusterRecord.readSender(reader);
    int partitionCount = reader.readInt();
    return new Heartbeat(
        sender,
        partitionCount,
        reader.readInt(),
        reader.readVarint(),
        reader.readVarint(),
        Lineage.Head.read(reader),
        reader.readInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readInt(),
        reader.readList(() -> Report.read(reader, partitionCount, reportCache)),
        reader.readBoolean() ? JoinRequest.read(reader, knownDeclarations) : null,
        reader.readBoolean() ? LossAcceptance.read(reader) : null,
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }
}
