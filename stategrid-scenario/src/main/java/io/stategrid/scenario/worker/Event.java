package io.stategrid.scenario.worker;

import io.stategrid.scenario.fault.ClusterView;
import java.io.Serializable;
import java.util.Map;

/** A message from a worker to the launcher. */
public sealed interface Event extends Serializable {
  /** The steps of a worker, in order. One that starts during the load skips {@link #LOADED}. */
  enum Stage {
    STARTED,
    JOINED,
    LOADED,
    DRAINED,
    CHECKED
  }

  /** The worker has completed a step. */
  record StageReached(Stage stage) implements Event {}

  /** The worker exits because of an error. {@code isViolation} if its history records it. */
  record Failed(String message, boolean isViolation) implements Event {}

  /** The roles in the cluster have changed. */
  record ViewChanged(ClusterView view) implements Event {}

  /** The requested markers that exist. */
  record Markers(Map<String, Long> values) implements Event {}

  /** The calls that have ended since the previous such event. */
  record Progress(
      long acknowledgedUpdates,
      long failedUpdates,
      long localReads,
      long forwardedReads,
      long refusedReads)
      implements Event {
    public static final Progress NONE = new Progress(0, 0, 0, 0, 0);

    /** Returns the sum of both counts. */
    public Progress addCounts(Progress other) {
      return new Progress(
          acknowledgedUpdates + other.acknowledgedUpdates,
          failedUpdates + other.failedUpdates,
          localReads + other.localReads,
          forwardedReads + other.forwardedReads,
          refusedReads + other.refusedReads);
    }
  }
}
