package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.MachineMemory;

/** The memory of a process's container: ample, or else just enough for the rows that it has. */
public final class SimulatedMemory implements MachineMemory {
  private static final long AMPLE_BYTES = 1L << 40;

  private final SimulatedProcess process;
  private long hostBytes = AMPLE_BYTES;
  private boolean isExhausted;

  SimulatedMemory(SimulatedProcess process) {
    this.process = process;
  }

  /** Keeps the default {@code max_row_memory} of the process equal to its rows, or ends that. */
  public void setExhausted(boolean isExhausted) {
    this.isExhausted = isExhausted;
  }

  public void setHostBytes(long hostBytes) {
    this.hostBytes = hostBytes;
  }

  @Override
  public long getHostBytes() {
    return hostBytes;
  }

  @Override
  public long getContainerBytes() {
    return isExhausted && process.isRunning() ? 2 * process.getNode().getRowBytes() : AMPLE_BYTES;
  }
}
