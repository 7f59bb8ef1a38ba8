package io.stategrid.scenario.report;

import io.stategrid.scenario.history.UpdateKind;

/** The histograms of each interval. The ordinals are part of the file formats. */
enum Latency {
  READ,
  /** A read that started in an earlier phase, and counts there. */
  LATE_READ,
  HOT_KEY_UPDATE,
  /** An update of another key in a hot key's partition. */
  NEIGHBOUR_UPDATE,
  OTHER_UPDATE,
  /** The updates of the three histograms above again, by kind. */
  MARK,
  FILL,
  RESERVE,
  /** Updates that were scheduled in an earlier phase, and count there. */
  LATE_MARK,
  LATE_FILL,
  LATE_RESERVE,
  RELEASE_DELAY,
  GENERATOR_LAG,
  BLOCKING_UPDATE,
  ORDER;

  static Latency getForUpdate(UpdateKind kind, boolean isLate) {
    return switch (kind) {
      case MARK -> isLate ? LATE_MARK : MARK;
      case FILL -> isLate ? LATE_FILL : FILL;
      case RESERVE -> isLate ? LATE_RESERVE : RESERVE;
    };
  }
}
