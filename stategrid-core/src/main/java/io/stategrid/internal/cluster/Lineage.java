package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last coordinators that have led to a state. Voters that restart together on old directories
 * use versions and epochs a second time, and a member that knows one of the lost states reveals
 * that. Its first two components are encoded in their order.
 *
 * @param terms oldest first
 * @param rollbackCount how many such rollbacks have been detected
 * @param lostState the state that revealed a rollback whose loss has not been accepted, or null
 * @param savedVersion the directory of every primary and backup has synced this version or a later
 *     one, so one that starts with an earlier version is an old copy
 * @param restoredMemberIds the replicas of active sets whose successors started on such a copy
 */
record Lineage(
    List<Term> terms,
    int rollbackCount,
    @Nullable StateId lostState,
    long savedVersion,
    List<Long> restoredMemberIds) {
  /** The states of one coordinator, from {@code firstVersion} until those of the next. */
  record Term(long id, long firstVersion) {}

  /** Identifies one committed state among all histories of a cluster. */
  record StateId(long termId, long version) {
    void write(WireWriter writer) {
      writer.writeLong(termId).writeVarint(version);
    }

    static StateId read(WireReader reader) {
      return new StateId(reader.readLong(), reader.readVarint());
    }
  }

  /** What a member says about its committed state, apart from its version. */
  record Head(long termId, int rollbackCount, @Nullable StateId lostState) {
    void write(WireWriter writer) {
      writer.writeLong(termId).writeVarint(rollbackCount).writeBoolean(lostState != null);
      if (lostState != null) {
        lostState.write(writer);
      }
    }

    static Head read(WireReader reader) {
      return new Head(
          reader.readLong(), reader.readInt(), reader.readBoolean() ? StateId.read(reader) : null);
    }
  }

  static final Lineage EMPTY = new Lineage(List.of(), 0, null);

  private static final int MAX_TERM_COUNT = 256;

  /** Stands for the states that absent voters may have committed before a recovery. */
  private static final long UNKNOWN_TERM_ID = 0;

  Lineage(List<Term> terms, int rollbackCount, @Nullable StateId lostState) {
    this(terms, rollbackCount, lostState, 0, List.of());
  }

  /** Returns the id of a coordinator's term, which no other history uses. */
  static long getTermId(long memberId, long consensusTerm) {
    return memberId + consensusTerm;
  }

  Head getHead() {
    return new Head(terms.isEmpty() ? 0 : terms.getLast().id(), rollbackCount, lostState);
  }

  /** Returns this lineage with {@code id} as its last term, which may begin at {@code version}. */
  Lineage withTerm(long id, long version) {
    if (getHead().termId() == id) {
      return this;
    }
    List<Term> extended =
        new ArrayList<>(
            terms.subList(Math.max(0, terms.size() + 1 - MAX_TERM_COUNT), terms.size()));
    extended.add(new Term(id, version));
    return new Lineage(
        List.copyOf(extended), rollbackCount, lostState, savedVersion, restoredMemberIds);
  }

  /** Returns this lineage, in which any state after {@code version} passes for an ancestor. */
  Lineage withUnknownTermsAfter(long version) {
    List<Term> known = new ArrayList<>(terms);
    known.removeIf(term -> term.firstVersion() > version);
    known.add(new Term(UNKNOWN_TERM_ID, version + 1));
    return new Lineage(
        List.copyOf(known), rollbackCount, lostState, savedVersion, restoredMemberIds);
  }

  Lineage withDirectories(long newSavedVersion, List<Long> newRestoredMemberIds) {
    return new Lineage(terms, rollbackCount, lostState, newSavedVersion, newRestoredMemberIds);
  }

  Lineage withLostState(@Nullable StateId state) {
    return new Lineage(terms, rollbackCount, state, savedVersion, restoredMemberIds);
  }

  /** Returns whether a replica's directory that restarts with {@code startVersion} is old. */
  boolean isOldCopy(long startVersion) {
    return isOldCopy(startVersion, 0);
  }

  /**
   * The same for a directory whose previous process has reported that it synced {@code
   * reportedVersion}.
   */
  boolean isOldCopy(long startVersion, long reportedVersion) {
    return startVersion > 0 && startVersion < Math.max(savedVersion, reportedVersion);
  }

  /** Returns the predecessor of {@code version}, or version 0 if its term is not listed. */
  StateId findStateBefore(long version) {
    return terms.reversed().stream()
        .filter(term -> term.firstVersion() < version)
        .map(term -> new StateId(term.id(), version - 1))
        .findFirst()
        .orElse(new StateId(0, 0));
  }

  /**
   * Returns false if the state of {@code termId} and {@code version} is known not to have led to
   * the state of this lineage, which has {@code ownVersion}.
   */
  boolean includes(long termId, long version, long ownVersion) {
    long endVersion = ownVersion + 1;
    for (int i = terms.size() - 1; i >= 0; i--) {
      Term term = terms.get(i);
      if (version >= term.firstVersion()) {
        return (term.id() == termId || term.id() == UNKNOWN_TERM_ID) && version < endVersion;
      }
      endVersion = term.firstVersion();
    }
    return version < endVersion;
  }

  /**
   * Returns whether {@code other}, the lineage of a state with {@code otherVersion}, lacks the last
   * state up to that version whose term this lineage knows.
   */
  boolean conflictsWith(Lineage other, long otherVersion) {
    long version = otherVersion;
    for (Term term : terms.reversed()) {
      if (term.firstVersion() <= version) {
        if (term.id() != UNKNOWN_TERM_ID) {
          return !other.includes(term.id(), version, otherVersion);
        }
        version = term.firstVersion() - 1;
      }
    }
    return false;
  }

  /** Returns whether the term of {@code version} may have been dropped, so that any id passes. */
  boolean hasDroppedTermOf(long version) {
    return terms.size() >= MAX_TERM_COUNT && version < terms.getFirst().firstVersion();
  }

  void write(WireWriter writer) {
    writer.writeList(terms, term -> writer.writeLong(term.id()).writeVarint(term.firstVersion()));
    writer.writeVarint(rollbackCount);
  }

  static Lineage read(WireReader reader) {
    return new Lineage(
        reader.readList(() -> new Term(reader.readLong(), reader.readVarint())),
        reader.readInt(),
        null);
  }
}
