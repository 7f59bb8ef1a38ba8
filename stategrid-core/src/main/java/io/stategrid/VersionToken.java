package io.stategrid;

import java.io.Serializable;

/**
 * A version that another process of the same cluster can {@linkplain Grid#awaitVersion wait for}.
 *
 * @param routingKey selects the partition
 * @param version that of an update's result or of a row under {@code routingKey}; 0, as for an
 *     absent row, stands for all that any process has read before the wait
 */
public record VersionToken(long routingKey, long version) implements Serializable {
  private static final String FORMAT_VERSION = "v1";

  public VersionToken {
    if (version < 0) {
      throw new IllegalArgumentException("version=" + version + " must not be negative");
    }
  }

  /** Reads the form that {@link #toString} returns. */
  public static VersionToken parse(String text) {
    String[] parts = text.strip().split(":", -1);
    String error = "token=" + text + " must have the form v1:<routingKey>:<version>";
    if (parts.length != 3 || !parts[0].equals(FORMAT_VERSION)) {
      throw new IllegalArgumentException(error);
    }
    try {
      return new VersionToken(Long.parseLong(parts[1]), Long.parseLong(parts[2]));
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(error, exception);
    }
  }

  /** Returns a form for messages and files, such as {@code v1:42:1700}. */
  @Override
  public String toString() {
    return FORMAT_VERSION + ":" + routingKey + ":" + version;
  }
}
