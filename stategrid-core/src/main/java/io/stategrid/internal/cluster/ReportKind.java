package io.stategrid.internal.cluster;

/** A condition of one partition in one epoch that a replica reports to the coordinator. */
public enum ReportKind {
  /** By a proposed primary: its no-op is committed, older leases have ended, and it serves. */
  OPENED,
  /** By a proposed primary that fences, fetches or waits for leases; value = progress counter. */
  RECOVERING,
  /**
   * By a proposed primary: too few replicas answer to prove the log complete. It keeps trying.
   * Subject = the epoch of the best log so far, value = its index.
   */
  UNPROVEN,
  /**
   * By a backup: its lease grant has expired, or the primary never appeared. A process that was
   * paused does not report it.
   */
  PRIMARY_EXPIRED,
  /** By the primary; subject = the member id of a backup or learner that does not answer. */
  BACKUP_UNREACHABLE,
  /**
   * By the primary; subject = the member id of a backup or learner that has caught up; value = its
   * {@link LoadLevel}.
   */
  LEARNER_READY,
  /**
   * By any member, for partition 0 and epoch 0: it cannot save entries or votes in time, so its
   * roles should move away. Value = for how many nanoseconds.
   */
  STORAGE_STALLED,
  /** By the primary of a stopping cluster: the final entry is on every reachable replica. */
  SEALED,
  /** By the primary; value = updates per second. */
  LOAD,
  /**
   * By the primary: its agent has left requests waiting for some time. Value = the thousandths of
   * that agent's time that this partition's callers take.
   */
  SATURATED,

  /**
   * By a replica that waits for a new epoch; the epoch is that of its log's last entry, and subject
   * = 1 if that is a seal.
   */
  LOG_END,

  /**
   * By any member, for partition 0; subject = the code of a {@link Symptom}, value = its value. The
   * epoch is its level, so that a change of that is sent at once.
   */
  SYMPTOM,

  /** By the writer of a copy, in epoch 0: no frame of the partition has arrived for seconds. */
  FRAMES_MISSING
}
