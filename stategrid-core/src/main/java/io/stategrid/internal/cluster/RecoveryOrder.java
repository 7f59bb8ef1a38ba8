package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Ballot;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;

/**
 * An operator's decision to continue without a quorum of the voters. It is encoded in the order of
 * its components.
 *
 * @param memberIds the processes that the operator was shown; any other ignores the order
 * @param baseBallot the newest ballot that they reported
 * @param proposal the state that they take as committed, with new voters
 */
public record RecoveryOrder(List<Long> memberIds, Ballot baseBallot, Proposal proposal) {
  /** Returns false if the process or its state has changed since the operator saw its report. */
  boolean appliesTo(RecoveryReport current) {
    return memberIds.contains(current.sender().memberId())
        && !current.hasCoordinator()
        && !current.getBallot().isAfter(baseBallot);
  }

  /** Returns whether the sender of {@code report} has this order's state, or a later one. */
  boolean isAppliedBy(RecoveryReport report) {
    return !proposal.ballot().isAfter(report.getBallot());
  }

  void write(WireWriter writer) {
    baseBallot.write(writer.writeList(memberIds, writer::writeLong));
    proposal.write(writer);
  }

  static RecoveryOrder read(WireReader reader) {
    return new RecoveryOrder(
        reader.readList(reader::readLong), Ballot.read(reader), Proposal.read(reader));
  }
}
