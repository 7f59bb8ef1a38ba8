package io.stategrid.scenario.fault;

import io.stategrid.scenario.definition.Fault;

/** The actions that faults consist of. Each does nothing for a process on another machine. */
public interface ProcessControl {
  /** Starts a process, as soon as its previous incarnation has exited. */
  void startProcess(int processIndex, Fault.Disk disk);

  void killProcess(int processIndex);

  /** Makes a process leave the cluster gracefully and exit. */
  void requestLeave(int processIndex);

  void setPaused(int processIndex, boolean isPaused);

  /** Replaces the link faults of a process, which also hold for its later incarnations. */
  void setLinkFaults(int processIndex, LinkFaults faults);
}
