package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.MachineMemory;

/** The memory of a process's container: ample, or else just enough for the rows that it has. */
public final class SimulatedMemory implements MachineMemory {
  private static final long AMPLE_BYTES = 1L << 40;

  private final SimulatedProcess process;
  private long hostBytes = AMPLE_BYTES;
  private long containerBytes = AMPLE_BYTES;
  private long residentBytes;
  private long reservedBytes;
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

  public void setContainerBytes(long containerBytes) {
    this.containerBytes = containerBytes;
  }

  public void setResidentBytes(long residentBytes) {
    this.residentBytes = residentBytes;
  }

  public void setReservedBytes(long reservedBytes) {
    this.reservedBytes = reservedBytes;
  }

  @Override
  public long getHostBytes() {
    return hostBytes;
  }

  @Override
  public long getContainerBytes() {
    return isExhausted && process.isRunning()
        ? 2 * process.getNode().getRowBytes()
        : containerBytes;
  }

  @Override
  public long getProcessId() {
    return process.getHost().getProcesses().indexOf(process) + 1L;
  }

  @Override
  public long readResidentBytes(long sharedCopyBytes) {
    return residentBytes;
  }

  @Override
  public long getReservedBytes() {
    return reservedBytes;
  }
}
