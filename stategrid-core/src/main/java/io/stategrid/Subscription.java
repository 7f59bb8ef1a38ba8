package io.stategrid;

/** A bounded buffer of one table's changes. One thread at a time may use it; it never blocks. */
public interface Subscription<T> extends AutoCloseable {
  /** The smallest buffer, in bytes. */
  int MIN_BUFFER_SIZE = 512 << 10;

  /**
   * Passes waiting events to {@code listener}, on the calling thread. If the listener throws, the
   * subscription is closed, because it could not continue without a gap.
   *
   * @return 0 if nothing was waiting, otherwise a positive number
   * @throws IllegalStateException if the subscription is closed, or is being polled
   * @throws GridException if the member has closed and nothing is left in the buffer
   */
  int poll(ChangeListener<T> listener);

  /**
   * Returns whether every subscribed partition has delivered a snapshot since its last overflow.
   */
  boolean hasAllSnapshots();

  @Override
  void close();
}
