package io.stategrid.internal.consensus;

import io.stategrid.internal.storage.DurableRegister;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A voter's persistent state. Term, vote and accepted proposal are saved together, in one sync.
 *
 * <pre>
 * formatVersion u8 | term varint | votedMemberId i64 | isCommitted u8 | Proposal
 * </pre>
 *
 * <p>Version 1 has an i64 before {@code isCommitted}, which is ignored. Before version 3, a
 * proposal has no witness.
 */
final class VoterStorage {
  private static final int FORMAT_VERSION = 3;
  private static final int OLDEST_FORMAT_VERSION = 1;

  /** Changes that no reply waits for are saved at most this often. */
  private static final long LAZY_SAVE_INTERVAL_NS = 500_000_000;

  private record Content(long term, long votedMemberId, boolean isCommitted, Proposal accepted) {}

  private final DurableRegister register;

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
    synced = bytes == null ? new Content(0, 0, false, Proposal.NONE) : decode(bytes);
    current = synced;
  }

  /** Returns the proposal in the saved {@code bytes}. */
  static Proposal readAccepted(byte[] bytes) {
    return decode(bytes).accepted();
  }

  /** Returns the saved {@code bytes} with {@code voters} as the configuration. */
  static byte[] replaceVoters(byte[] bytes, List<Voter> voters) {
    Content saved = decode(bytes);
    Proposal accepted =
        new Proposal(saved.accepted().ballot(), voters, List.of(), saved.accepted().value());
    return encode(new Content(saved.term(), saved.votedMemberId(), saved.isCommitted(), accepted));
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

  /** Returns whether a save is under way, or has been requested. */
  boolean isSaving() {
    return saving != null || isSyncRequested;
  }

  void setVote(long term, long votedMemberId) {
    update(new Content(term, votedMemberId, isCommitted(), getAccepted()));
  }

  void setAccepted(Proposal accepted, boolean isCommitted) {
    update(new Content(getTerm(), getVotedMemberId(), isCommitted, accepted));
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
    writer.writeLong(content.votedMemberId());
    content.accepted().write(writer.writeBoolean(content.isCommitted()));
    return writer.toByteArray();
  }

  private static Content decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int version = reader.readFormatVersion(OLDEST_FORMAT_VERSION, FORMAT_VERSION);
    long term = reader.readVarint();
    long votedMemberId = reader.readLong();
    if (version == OLDEST_FORMAT_VERSION) {
      reader.readLong();
    }
    return new Content(
        term,
        votedMemberId,
        reader.readBoolean(),
        Proposal.read(reader, version == FORMAT_VERSION));
  }
}
