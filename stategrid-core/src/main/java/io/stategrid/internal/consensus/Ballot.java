package io.stategrid.internal.consensus;

/** Identifies a proposal and orders it as Raft orders logs: by term, then by version. */
public record Ballot(long term, long version) {
  /** Precedes every proposal. */
  public static final Ballot NONE = new Ballot(0, 0);

  /** Compares by term, and then by version. */
  public boolean isAfter(Ballot other) {
    return term != other.term ? term > other.term : version > other.version;
  }

  /** Appends both components as varints. */
  public void write(WireWriter writer) {
    writer.writeVarint(term).writeVarint(version);
  }

  /** Reads what {@link #write} wrote. */
  public static Ballot read(WireReader reader) {
    return new Ballot(reader.readVarint(), reader.readVarint());
  }
}
