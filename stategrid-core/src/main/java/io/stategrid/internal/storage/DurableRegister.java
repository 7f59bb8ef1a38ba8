package io.stategrid.internal.storage;

import org.jspecify.annotations.Nullable;

/** One value that is replaced atomically and survives a power loss. Agent thread only. */
public interface DurableRegister {
  /** Returns the value that was recovered at start-up, or null if none was ever saved. */
  byte @Nullable [] load();

  /**
   * Returns whether that value comes from a copy that may lack later saves: the directory was
   * restored from one, or has lost its node files.
   */
  default boolean isFromCopy() {
    return false;
  }

  /**
   * Starts to save {@code value}, which the caller must not modify afterwards. Never blocks. A
   * value that is superseded before its write starts is skipped.
   *
   * @return a rising ticket, from 1
   */
  long save(byte[] value);

  /** Returns the ticket of the newest synced value, or 0 if this process has synced none. */
  long getSavedTicket();
}
