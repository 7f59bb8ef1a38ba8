package io.stategrid.internal.consensus;

import io.stategrid.internal.storage.DurableRegister;
import org.jspecify.annotations.Nullable;

/**
 * A voter's persistent state. Term, vote and accepted proposal are saved together, in one sync.
 *
 * <pre>
 * formatVersion u8 | term varint | votedMemberId i64 | stoppedMemberId i64 | isCommitted u8 | Proposal
 * </pre>
 */
final class VoterStorage {
  private static final int FORMAT_VERSION = 1;

  /** Changes that no reply waits for are saved at most this often. */
  private static final long LAZY_SAVE_INTERVAL_NS = 500_000_000;

  private record Content(
      long term,
      long votedMemberId,
      long stoppedMemberId,
      boolean isCommitted,
      Proposal accepted) {}

  private final DurableRegister register;
  private final long predecessorMemberId;
  private Content current;
  private Content synced;
  private @Nullable Content saving;
  private long savingTicket;
  private boolean isDirty;
  private boolean isSyncRequested;
  private long nextLazySaveNs;

  VoterStorage(DurableRegister register) {
    this.register = register;
    byte[] bytes = register.load();
    synced = bytes == null ? new Content(0, 0, 0, false, Proposal.NONE) : decode(bytes);
    current = synced;
    predecessorMemberId = synced.stoppedMemberId();
    if (predecessorMemberId != 0) {
      setStoppedMemberId(0);
    }
  }

  long getTerm() {
    return current.term();
  }

  long getVotedMemberId() {
    return current.votedMemberId();
  }

  Proposal getAccepted() {
    return current.accepted();
  }

  /** Returns whether the accepted proposal is known to be committed. */
  boolean isCommitted() {
    return current.isCommitted();
  }

  Ballot getSyncedBallot() {
    return synced.accepted().ballot();
  }

  boolean hasSyncedProposal() {
    return !synced.accepted().voters().isEmpty();
  }

  boolean isVoteSynced() {
    return synced.term() == current.term() && synced.votedMemberId() == current.votedMemberId();
  }

  boolean isSynced() {
    return !isDirty && saving == null;
  }

  /** Returns the previous start's member id once its clean stop marker is erased; otherwise 0. */
  long getPredecessorMemberId() {
    return synced.stoppedMemberId() == predecessorMemberId ? 0 : predecessorMemberId;
  }

  void setVote(long term, long votedMemberId) {
    update(
        new Content(term, votedMemberId, current.stoppedMemberId(), isCommitted(), getAccepted()));
  }

  void setAccepted(Proposal accepted, boolean isCommitted) {
    update(
        new Content(
            getTerm(), getVotedMemberId(), current.stoppedMemberId(), isCommitted, accepted));
  }

  void setStoppedMemberId(long memberId) {
    update(new Content(getTerm(), getVotedMemberId(), memberId, isCommitted(), getAccepted()));
    requestSync();
  }

  /** Saves the changes made so far without the lazy delay. */
  void requestSync() {
    isSyncRequested = isDirty;
  }

  /** Starts a save if one is due, and returns whether one has completed. */
  boolean pollSave(long nowNs) {
    boolean hasCompleted = false;
    if (saving != null && register.getSavedTicket() >= savingTicket) {
      synced = saving;
      saving = null;
      hasCompleted = true;
    }
    if (saving == null && isDirty && (isSyncRequested || nowNs >= nextLazySaveNs)) {
      saving = current;
      savingTicket = register.save(encode(current));
      isDirty = false;
      isSyncRequested = false;
      nextLazySaveNs = nowNs + LAZY_SAVE_INTERVAL_NS;
    }
    return hasCompleted;
  }

  private void update(Content content) {
    current = content;
    isDirty = true;
  }

  private static byte[] encode(Content content) {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION).writeVarint(content.term());
    writer.writeLong(content.votedMemberId()).writeLong(content.stoppedMemberId());
    content.accepted().write(writer.writeBoolean(content.isCommitted()));
    return writer.toByteArray();
  }

  private static Content decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    reader.readFormatVersion(FORMAT_VERSION);
    return new Content(
        reader.readVarint(),
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean(),
        Proposal.read(reader));
  }
}
