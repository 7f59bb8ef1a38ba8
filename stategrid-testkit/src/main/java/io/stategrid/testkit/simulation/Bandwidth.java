package io.stategrid.testkit.simulation;

/**
 * The capacity of the link to a host.
 *
 * @param queueLength the bytes that may wait for the link before further packets are dropped
 */
public record Bandwidth(long bitsPerSecond, int queueLength) {
  /** Delays and drops nothing. */
  public static final Bandwidth UNLIMITED = new Bandwidth(Long.MAX_VALUE, 0);

  public Bandwidth {
    if (bitsPerSecond <= 0 || queueLength < 0 || queueLength > 1 << 30) {
      throw new IllegalArgumentException(
          "bitsPerSecond=%d must be positive, and queueLength=%d from 0 to 1 GiB"
              .formatted(bitsPerSecond, queueLength));
    }
  }

  long getTransmissionTimeNs(int byteCount) {
    return byteCount * 8_000_000_000L / bitsPerSecond;
  }
}
