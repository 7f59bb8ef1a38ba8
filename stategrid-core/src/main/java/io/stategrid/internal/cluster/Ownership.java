package io.stategrid.internal.cluster;

/** Whether a member may hold replicas. Its position is its code on disk, so only append here. */
public enum Ownership {
  /** It has {@code own_partitions=false}. */
  NONE,
  /** It may be a primary, a backup and a voter. */
  OWNER,
  /** It has {@code own_partitions=true}, but lacks a processor that the owners have. */
  INELIGIBLE
}
