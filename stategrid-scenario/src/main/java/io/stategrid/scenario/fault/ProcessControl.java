package io.stategrid.scenario.fault;

import io.stategrid.scenario.definition.Fault;
import java.util.List;

/** The actions that faults consist of. Each does nothing for a process on another machine. */
public interface ProcessControl {
  /** Starts a process, as soon as its previous incarnation has exited. */
  void startProcess(int processIndex, Fault.Disk disk);

  void killProcess(int processIndex);

  /** Makes a process leave the cluster gracefully and exit. */
  void requestLeave(int processIndex);

  void setPaused(int processIndex, boolean isPaused);

  /** Replaces the I/O faults of a process, which also hold for its later incarnations. */
  void setIoFaults(int processIndex, IoFaults faults);

  /** Starts busy threads on each machine that has one of the processes; stops them if negative. */
  void addBusyThreads(List<Integer> processIndexes, int threadCount);

  /** Makes a process set or clear the firm's halt of one fault occurrence. */
  void setHalted(int processIndex, int occurrenceIndex, boolean isHalted);
}
