package io.stategrid.internal.cluster;

/** Why an epoch was proposed. Its position is its code on disk, so only append here. */
public enum EpochReason {
  /** Also the reason of the epochs that a release without reasons has saved. */
  FIRST_EPOCH("the partition is assigned for the first time"),
  LOSS_ACCEPTED("an operator has accepted a possible loss"),
  BACKUPS_CHANGED("the backups change"),
  LEASE_EXPIRED("the backups report that the primary is silent or unreachable"),
  PRIMARY_DOWN("the primary has stopped or restarted"),
  RECOVERY_STALLED("the proposed primary made no progress"),
  PRIMARY_LEAVING("the primary is leaving"),
  PRIMARY_IMPAIRED("the primary's host has a slow link, or a slow or failing disk"),
  PRIMARY_SATURATED("the primary is saturated, and a backup has much less load"),
  REBALANCING("an owner that has joined, returned or recovered takes its share"),
  /** The primary seals this epoch's log as soon as it has opened. */
  SEAL("a replica is leaving, and no host can replace it");

  private final String description;

  EpochReason(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
