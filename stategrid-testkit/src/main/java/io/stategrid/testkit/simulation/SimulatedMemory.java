package io.stategrid.testkit.simulation;

import io.stategrid.internal.platform.MachineMemory;
import java.util.List;

/** The memory of a process's container: ample, or else just enough for the rows that it has. */
public final class SimulatedMemory implements MachineMemory {
  private static final long AMPLE_BYTES = 1L << 40;

  private final SimulatedProcess process;
  private long hostBytes = AMPLE_BYTES;
  private long containerBytes = AMPLE_BYTES;
  private List<Cgroup> cgroups = List.of();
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

  /** Puts the process in one container with the others of its host for which this is called. */
  public void setContainerBytes(long containerBytes) {
    setCgroups(List.of(new Cgroup(1, containerBytes)));
  }

  public void setCgroups(List<Cgroup> cgroups) {
    this.cgroups = List.copyOf(cgroups);
    containerBytes = cgroups.stream().mapToLong(Cgroup::limitBytes).min().orElse(AMPLE_BYTES);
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
  public List<Cgroup> getCgroups() {
    return cgroups;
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
