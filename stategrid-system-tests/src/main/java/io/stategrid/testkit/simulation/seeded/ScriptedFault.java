package io.stategrid.testkit.simulation.seeded;

/** Replaces the random faults of a seed, to reach a path that few seeds reach by chance. */
enum ScriptedFault {
  /** All hosts but one lose their disks, which exceeds the fault model. */
  ERASED_HOSTS,
  /** A primary's duty cycles take too long for 1.5 s. */
  SLOW_AGENT,
  /** A processor call blocks for 1 s. */
  BLOCKED_CALL
}
