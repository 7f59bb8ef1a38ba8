package io.stategrid.internal.platform;

import io.stategrid.internal.config.Capacities;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * One process's access to the shared mappings of its host, for the agent thread. A mapping has one
 * writer. It can be opened until the writer closes it or, after the writer's death, until any
 * process creates or closes a mapping. Its memory remains while a process has it open.
 */
public interface HostMappings {
  ThreadFactory DAEMON_THREADS =
      Thread.ofPlatform().name("stategrid-page-populator").daemon().factory();

  /**
   * Creates an empty, writable mapping with an id that no other mapping of the host has had.
   *
   * @throws SharedMemoryException if the host's shared memory cannot be used
   */
  Mapping createMapping(long mappingId, Capacities.Memory capacities);

  /** Creates an empty, writable mapping that no other process can open. */
  Mapping createPrivateMapping(Capacities.Memory capacities);

  /** Returns the number of bytes by which the shared mappings can still grow; may be negative. */
  long readAvailableLength();

  /** Returns the ids of the mappings that can be opened, in ascending order. */
  long[] listMappings();

  /** Opens a mapping read-only with a mapped length of 0, or returns null if that is impossible. */
  @Nullable Mapping openMapping(long mappingId, Capacities.Memory capacities);

  /** Returns whether the writer of a mapping that this process has open still has it open. */
  boolean hasLiveWriter(long mappingId);

  default PreemptionPoint getPreemptionPoint() {
    return PreemptionPoint.NONE;
  }

  /** Returns the factory of the threads that prepare the pages of this member's mappings. */
  default ThreadFactory getThreadFactory() {
    return DAEMON_THREADS;
  }
}
