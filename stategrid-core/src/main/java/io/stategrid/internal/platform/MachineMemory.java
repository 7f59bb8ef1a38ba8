package io.stategrid.internal.platform;

/** The memory from which the default of {@code max_row_memory} is derived. */
public interface MachineMemory {
  /** Returns the physical memory of the host, which all its members share. */
  long getHostBytes();

  /** Returns the memory limit of this process's container, or else the host's memory. */
  long getContainerBytes();
}
