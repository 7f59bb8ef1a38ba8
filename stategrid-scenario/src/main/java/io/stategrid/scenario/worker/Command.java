package io.stategrid.scenario.worker;

import io.stategrid.scenario.fault.IoFaults;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** A message from the launcher to a worker. */
public sealed interface Command extends Serializable {
  /** Load this process's share of the data set, and answer {@link Event.Stage#LOADED}. */
  record LoadData() implements Command {}

  /**
   * Generate what is left of the load, and answer {@link Event.Stage#DRAINED}.
   *
   * @param startNs the {@link System#nanoTime} at which the first phase starts
   */
  record RunLoad(long startNs) implements Command {}

  /**
   * Read every key, and answer {@link Event.Stage#CHECKED}.
   *
   * @param isAuditor whether to update every book first, and to record every key's final value
   */
  record RunFinalCheck(boolean isAuditor) implements Command {}

  /** Write the history and exit; after a graceful leave of the cluster if {@code isGraceful}. */
  record Stop(boolean isGraceful) implements Command {}

  /** Replace the I/O faults. */
  record SetIoFaults(IoFaults faults) implements Command {}

  /** Set or clear the firm's halt of a fault occurrence, once the worker has joined. */
  record SetHalted(int occurrenceIndex, boolean isHalted) implements Command {}

  /** Start or stop sending {@link Event.ViewChanged}. */
  record SetObserver(boolean isObserver) implements Command {}

  /** Store markers in the grid, read others, and answer {@link Event.Markers}. */
  record ExchangeMarkers(Map<String, Long> valuesToWrite, List<String> namesToRead)
      implements Command {}
}
