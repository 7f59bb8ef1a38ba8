package io.stategrid.testkit.simulation;

/** What the simulator counts for each process, over all its starts. */
public enum TrafficMetric {
  SENT_PACKETS,
  SENT_BYTES,
  RECEIVED_PACKETS,
  RECEIVED_BYTES,
  /** Control plane messages that the node handles, from the network or from a ring. */
  CONTROL_MESSAGES,
  CONTROL_BYTES,
  DUTY_CYCLES,
  /** The frames of the primaries' ticks that the node handles. */
  FRAMES,
  /** All other data plane messages that the node handles. */
  DATA_MESSAGES,
  /** Cluster states that the node applies, and changes of its coordinator. */
  STATUS_CHANGES
}
