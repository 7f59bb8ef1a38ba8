package io.stategrid.internal.platform;

import java.util.List;

/** The memory from which the default of {@code max_row_memory} is derived. */
public interface MachineMemory {
  /** A cgroup with a memory limit. Its {@code id} is the same in all processes of a machine. */
  record Cgroup(long id, long limitBytes) {}

  /** Returns the physical memory of the host, which all its members share. */
  long getHostBytes();

  /** Returns the memory limit of this process's container, or else the host's memory. */
  long getContainerBytes();

  /** Returns the cgroups that limit this process, which other members may be in too. */
  List<Cgroup> getCgroups();

  /** Returns an id that the members of one process share. */
  long getProcessId();

  /**
   * Returns this process's resident memory without mapped files, but with its rings and with the
   * {@code sharedCopyBytes} of the copy that it writes. The kernel cannot reclaim that memory. It
   * allocates nothing. Agent thread only.
   */
  long readResidentBytes(long sharedCopyBytes);

  /**
   * Returns what this process is expected to use besides its rows once its heap is at its maximum.
   */
  long getReservedBytes();
}
