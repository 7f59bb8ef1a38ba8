package io.stategrid.internal.platform;

import org.jspecify.annotations.Nullable;

/**
 * One process's access to the broadcast rings of its host instance. Each member writes one ring,
 * which its siblings read.
 *
 * <p>An implementation only supplies memory: it keeps one zeroed buffer of {@link
 * BroadcastRing#getBufferLength} bytes per member, and returns {@link BroadcastRing#createWriter}
 * and {@link BroadcastRing#createReader} of that buffer.
 */
public interface HostRings extends AutoCloseable {
  /** The last heartbeat status of a ring whose writer has moved to a new one: open it again. */
  int REPLACED_STATUS = -1;

  /** Returns a non-zero id that is equal exactly for processes with the same rings and clock. */
  long getHostInstanceId();

  /** Creates the ring of the local member. It is called once. */
  RingWriter createRing(long memberId);

  /**
   * Replaces the local member's ring if siblings can no longer open it. Its writer stays valid.
   *
   * @throws io.stategrid.GridException if that has failed in several consecutive calls
   */
  default void restoreRing() {}

  /** Opens a sibling's ring at its current end, or returns null if there is no such ring. */
  @Nullable RingReader openRing(long memberId);

  /** Returns true only if the process that wrote a sibling's ring has certainly ended. */
  default boolean hasWriterEnded(long memberId) {
    return false;
  }

  /** Releases the ring of {@link #openRing}, whose reader is not used again. */
  default void closeRing(long memberId) {}

  /** Releases every ring, and removes the local member's. Closing again has no effect. */
  @Override
  default void close() {}
}
