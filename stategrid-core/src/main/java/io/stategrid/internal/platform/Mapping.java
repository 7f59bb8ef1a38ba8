package io.stategrid.internal.platform;

/**
 * Memory at the start of a reserved address range. It grows in extents and never shrinks. Every
 * address of the range can be loaded for as long as this object is reachable: beyond the mapped
 * length it holds zeros, and once {@link #close} has released it, zeros or a later mapping's bytes.
 * Any thread may call each method.
 */
public interface Mapping extends AutoCloseable {
  long HUGE_PAGE_LENGTH = 2L << 20;

  /** The length that is reserved beyond {@link Capacities.Memory#poolLength}. */
  long GUARD_LENGTH = 128L << 20;

  /** Returns the first address, which is aligned to a huge page. */
  long getAddress();

  /**
   * Maps whole extents up to {@code length}, and returns the mapped length. A writable mapping
   * allocates them, filled with zeros. A read-only one maps only those that are allocated.
   *
   * @throws SharedMemoryException if a writable mapping cannot allocate them
   */
  long extendTo(long length);

  /**
   * Allocates the huge page at {@code offset} of a writable mapping, and takes its page faults.
   *
   * @throws SharedMemoryException if it cannot be allocated
   */
  void populateHugePage(long offset);

  /**
   * Releases the memory, that of a long mapping on another thread. A later mapping may reuse the
   * address range, and otherwise the collector releases it.
   */
  @Override
  void close();
}
