package io.stategrid.internal.cluster;

/**
 * Why a member that is alive should have no primaries, no vote and no traffic of other hosts to
 * relay (I21). Of several causes, the first is reported. The cluster record stores the ordinal.
 */
public enum Impairment {
  FAILING_DISK(false, "its disk is full, fails or does not respond"),
  SLOW_DISK(true, "its disk syncs much more slowly than those of the other hosts"),
  LOSSY_LINK(true, "its network link loses many more packets than those of the other hosts"),
  SLOW_LINK(true, "its network link has a much longer delay than those of the other hosts"),
  SLOW_COMMITS(false, "its primaries commit much more slowly than those of the other hosts"),
  SATURATED(false, "its agent thread is short of CPU time, unlike those of the other hosts");

  private final boolean coversHost;
  private final String description;

  Impairment(boolean coversHost, String description) {
    this.coversHost = coversHost;
    this.description = description;
  }

  /** Returns whether the cause affects all members of a host, if it affects one. */
  public boolean coversHost() {
    return coversHost;
  }

  /** Returns the cause and its consequence, for an operator. */
  public String formatMessage() {
    return description
        + ". It gives up its primaries, its vote and its relaying for other hosts, until it has"
        + " been healthy for a while";
  }
}
