package io.stategrid.scenario.history;

import java.util.Locale;

/** The ways in which a history can break a promise. The ordinals are part of the file formats. */
public enum ViolationKind {
  /** An acknowledged effect or a loaded row is missing from a later state. */
  LOST,
  /** An effect occurred more often than it was submitted, or although it was not applied. */
  DUPLICATED,
  /** The counter order contradicts a caller's submission order or real time. */
  ORDER,
  /** A read lacks an update that was visible elsewhere more than the staleness bound earlier. */
  STALE,
  /** A process read an older version of a row than it had read before. */
  NON_MONOTONIC,
  /** A read lacks an update that was acknowledged to the same process before. */
  READ_YOUR_WRITES,
  /** A read returned a value that no update wrote, or rows of different versions. */
  TORN,
  /** Two acknowledged updates of one book have the same counter. */
  SPLIT_BRAIN,
  /**
   * The granted amounts of a book exceed its limit, or are negative, or an order passed a limit or
   * a halt.
   */
  LIMIT_EXCEEDED,
  /** A key could not be read, or a book could not be updated, after the last fault. */
  UNAVAILABLE,
  /** A book holds an order or an allowance after every gateway has been reconciled. */
  CAPACITY_LEAKED;

  /** Returns the name that reports use. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
