package io.stategrid.scenario.definition;

import java.io.Serializable;

/**
 * The cluster at the start of a run. Process {@code i} is on host {@code i / processesPerHost}.
 *
 * @param requiredBackups backups that must hold an update before its acknowledgement
 */
public record Topology(int hostCount, int processesPerHost, int requiredBackups)
    implements Serializable {

  /** Returns the number of processes before any {@code join} fault. */
  public int getProcessCount() {
    return hostCount * processesPerHost;
  }
}
