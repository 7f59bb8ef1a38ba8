package io.stategrid.internal.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole content of the register. It stands for a Raft log that ends at {@code ballot}.
 *
 * @param ballot the leader's term, and a version that rises with each proposal
 * @param voters the configuration
 * @param previousVoters during joint consensus, the configuration being replaced; else empty
 * @param value opaque; never modified
 * @param witness the voter that the group has dropped to become 2; see {@link QuorumTracker}
 */
@SuppressWarnings("ArrayRecordComponent") // Proposals are compared by ballot only.
public record Proposal(
    Ballot ballot,
    List<Voter> voters,
    List<Voter> previousVoters,
    byte[] value,
    @Nullable Voter witness) {

  static final int WITNESSED_GROUP_SIZE = 2;

  /** The content of a register that has accepted nothing. */
  static final Proposal NONE = new Proposal(Ballot.NONE, List.of(), List.of(), new byte[0]);

  /** Copies the lists. */
  public Proposal {
    voters = List.copyOf(voters);
    previousVoters = List.copyOf(previousVoters);
  }

  /** Creates a proposal without a witness. */
  public Proposal(Ballot ballot, List<Voter> voters, List<Voter> previousVoters, byte[] value) {
    this(ballot, voters, previousVoters, value, null);
  }

  /** Returns the same ballot and configuration with {@code newValue}. */
  public Proposal withValue(byte[] newValue) {
    return new Proposal(ballot, voters, previousVoters, newValue, witness);
  }

  /** Returns the voters of both configurations, one for each node id, in a new list. */
  public List<Voter> getAllVoters() {
    List<Voter> allVoters = new ArrayList<>(voters);
    for (Voter previous : previousVoters) {
      if (findIndex(voters, previous.nodeId()) < 0) {
        allVoters.add(previous);
      }
    }
    return allVoters;
  }

  /** Returns whether either configuration names {@code nodeId}. */
  public boolean hasNode(long nodeId) {
    return findIndex(voters, nodeId) >= 0 || findIndex(previousVoters, nodeId) >= 0;
  }

  /** Returns whether this is a group's first content, which no leader has proposed. */
  public boolean isCreationRecord() {
    return ballot.equals(Ballot.NONE);
  }

  public boolean hasSoleVoter() {
    return voters.size() == 1 && !isJoint();
  }

  /** Returns whether a change of voters is in progress. */
  public boolean isJoint() {
    return !previousVoters.isEmpty();
  }

  /** Appends the ballot, both voter lists, the value and the witness. */
  public void write(WireWriter writer) {
    ballot.write(writer);
    writer.writeList(voters, voter -> voter.write(writer));
    writer.writeList(previousVoters, voter -> voter.write(writer));
    writer.writeBytes(value).writeBoolean(witness != null);
    if (witness != null) {
      witness.write(writer);
    }
  }

  /** Reads what {@link #write} wrote. */
  public static Proposal read(WireReader reader) {
    return read(reader, true);
  }

  static Proposal read(WireReader reader, boolean hasWitnessField) {
    return new Proposal(
        Ballot.read(reader),
        reader.readList(() -> Voter.read(reader)),
        reader.readList(() -> Voter.read(reader)),
        reader.readBytes(),
        hasWitnessField && reader.readBoolean() ? Voter.read(reader) : null);
  }

  /** Returns the witness of the proposal that follows this one with the given configurations. */
  @Nullable Voter chooseNextWitness(List<Voter> nextVoters, List<Voter> nextPreviousVoters) {
    if (nextPreviousVoters.size() == WITNESSED_GROUP_SIZE) {
      return witness;
    }
    if (nextVoters.size() != WITNESSED_GROUP_SIZE) {
      return null;
    }
    return Stream.concat(Stream.ofNullable(witness), nextPreviousVoters.stream())
        .filter(voter -> findIndex(nextVoters, voter.nodeId()) < 0)
        .findFirst()
        .orElse(null);
  }

  /** Returns the index of {@code nodeId} in {@code voters}, or -1. */
  public static int findIndex(List<Voter> voters, long nodeId) {
    for (int i = 0; i < voters.size(); i++) {
      if (voters.get(i).nodeId() == nodeId) {
        return i;
      }
    }
    return -1;
  }
}
