package io.stategrid.internal.cluster;

import java.util.Objects;

/**
 * This member's latest committed state, which must exist, and the states that have led to it. After
 * a restore of old directories, two histories use the same versions and epochs, and only their
 * coordinators' terms differ. Agent thread only.
 */
public final class History {
  private final LocalView view;

  History(LocalView view) {
    this.view = view;
  }

  public long getTermId() {
    return getRecord().lineage().getHead().termId();
  }

  public long getVersion() {
    return getRecord().state().version();
  }

  /** Returns whether another member's state has led to this one, or has the same coordinator. */
  public boolean includesState(long termId, long version) {
    return termId == getTermId() || getRecord().lineage().includes(termId, version, getVersion());
  }

  private ClusterRecord getRecord() {
    return Objects.requireNonNull(view.getRecord());
  }
}
