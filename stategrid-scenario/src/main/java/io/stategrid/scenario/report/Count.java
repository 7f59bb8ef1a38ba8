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
  /** What the grid's threads have allocated. */
  AGENT_ALLOCATED_BYTES,
  APPLICATION_ALLOCATED_BYTES,
  /** A gauge that each process adds once per interval, as is the next. */
  RESIDENT_BYTES,
  DISK_BYTES,
  /** The CPU time of the grid's threads in members that are a primary, and their elapsed time. */
  OWNER_CPU_NS,
  OWNER_ELAPSED_NS,
  NON_OWNER_CPU_NS,
  NON_OWNER_ELAPSED_NS,
  /** The same in members that are neither a primary nor their host's relay. */
  NO_ROLE_CPU_NS,
  NO_ROLE_ELAPSED_NS,
  /** Primaries that the coordinator has replaced as failed. */
  FAILOVERS,
  /** A sample of the local reads, their CPU time, and that of drawing and checking them. */
  CPU_TIMED_READS,
  READ_CPU_NS,
  READ_GENERATOR_CPU_NS,
  /** The load threads' CPU time for drawing, submitting, polling and recording updates. */
  UPDATE_CALLER_CPU_NS,
  ORDERS,
  /** Orders that were accepted or refused without waiting for a message. */
  LOCAL_ORDERS,
  ACCEPTED_ORDERS,
  /** Rejected updates by their status. They count as acknowledged too. */
  DUPLICATE_REJECTIONS,
  LIMIT_REJECTIONS,
  OTHER_REJECTIONS
}
