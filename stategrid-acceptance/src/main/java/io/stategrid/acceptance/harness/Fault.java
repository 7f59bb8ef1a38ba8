package io.stategrid.acceptance.harness;

/** A fault, after which the cluster must return to full replication without an operator. */
public enum Fault {
  KILL_PROCESS,
  /** Kills a host and deletes its shared memory, as a reboot does. */
  CRASH_HOST,
  CLOSE_HOST,
  PAUSE_PROCESS,
  /** Pauses a host for longer than its members stay in the cluster. */
  EXPIRE_HOST,
  /** Pauses one process after another, without time to recover. */
  PAUSE_REPEATEDLY,
  ISOLATE_HOST,
  /** Blocks a random set of directed links, and changes it several times. */
  CUT_LINKS,
  SPLIT_HOSTS,
  /** Drops, delays and duplicates datagrams, and kills a process meanwhile. */
  DISTURB_NETWORK,
  /**
   * Restarts a host on earlier directories, where it reaches only a host that has missed updates.
   */
  OLD_DISK,
  /** The same with empty directories. */
  EMPTY_DISK,
  /** Kills a process while the cluster is still recovering from the kill of another. */
  KILL_DURING_RECOVERY,
  KILL_ALL,
  /** One host returns on a copy from a clean close, which has no sign of being old. */
  KILL_ALL_WITH_OLD_DISK,
  /** Truncates or overwrites the log of a killed process. */
  DAMAGED_LOG,
  /** Closes every member together, and deletes the shared memory of all hosts. */
  STOP_CLUSTER,
  /** Sends one primary more updates than it can execute, so that its other partitions move. */
  OVERLOAD,
  KILL_DURING_OVERLOAD
}
