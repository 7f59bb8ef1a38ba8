package io.stategrid.scenario.report;

/** What is counted in each interval. The ordinals are part of the file formats. */
enum Count {
  OFFERED_UPDATES,
  ACKNOWLEDGED_UPDATES,
  FAILED_UPDATES,
  OFFERED_READS,
  LOCAL_READS,
  FORWARDED_READS,
  REFUSED_READS,
  CPU_NS,
  /** Failed updates that were never submitted, because they were too late. */
  DROPPED_UPDATES,
  /** Attempts to submit an update that the session refused. */
  REFUSED_SUBMISSIONS,
  /** Partitions of which a member has become the primary. */
  PRIMARY_CHANGES,
  AGENT_ALLOCATED_BYTES,
  /** A gauge that each process adds once per interval, as is the next. */
  RESIDENT_BYTES,
  DISK_BYTES,
  /** The CPU time of the grid's threads in members that are a primary, and their elapsed time. */
  OWNER_CPU_NS,
  OWNER_ELAPSED_NS,
  NON_OWNER_CPU_NS,
  NON_OWNER_ELAPSED_NS,
  /** Primaries that the coordinator has replaced as failed. */
  FAILOVERS
}
