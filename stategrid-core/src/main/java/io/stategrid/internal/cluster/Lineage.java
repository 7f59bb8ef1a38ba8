package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The last coordinators that have led to a state. Voters that restart together on old directories
 * use versions and epochs a second time, and a member that knows one of the lost states reveals
 * that. It is encoded in the order of its components.
 *
 * @param terms oldest first
 * @param rollbackCount how many such rollbacks have been detected
 */
record Lineage(List<Term> terms, int rollbackCount) {
  /** The states of one coordinator, from {@code firstVersion} until those of the next. */
  record Term(long id, long firstVersion) {}

  /** What a member says about its committed state, apart from its version. */
  record Head(long termId, int rollbackCount) {
    void write(WireWriter writer) {
      writer.writeLong(termId).writeVarint(rollbackCount);
    }

    static Head read(WireReader reader) {
      return new Head(reader.readLong(), reader.readInt());
    }
  }

  static final Lineage EMPTY = new Lineage(List.of(), 0);

  private static final int MAX_TERM_COUNT = 32;

  Head getHead() {
    return new Head(terms.isEmpty() ? 0 : terms.getLast().id(), rollbackCount);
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
    return new Lineage(List.copyOf(extended), rollbackCount);
  }

  /**
   * Returns false if the state of {@code head} and {@code version} is known not to have led to the
   * state of this lineage, which has {@code ownVersion}.
   */
  boolean includes(Head head, long version, long ownVersion) {
    long endVersion = ownVersion + 1;
    for (int i = terms.size() - 1; i >= 0; i--) {
      Term term = terms.get(i);
      if (version >= term.firstVersion()) {
        return term.id() == head.termId() && version < endVersion;
      }
      endVersion = term.firstVersion();
    }
    return version < endVersion;
  }

  void write(WireWriter writer) {
    writer.writeList(terms, term -> writer.writeLong(term.id()).writeVarint(term.firstVersion()));
    writer.writeVarint(rollbackCount);
  }

  static Lineage read(WireReader reader) {
    return new Lineage(
        reader.readList(() -> new Term(reader.readLong(), reader.readVarint())), reader.readInt());
  }
}
