package io.stategrid.internal.platform;

/** A shared {@link Mapping} cannot be created or extended, usually for lack of space. */
public final class SharedMemoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SharedMemoryException(String message) {
    super(message);
  }

  public SharedMemoryException(String message, Throwable cause) {
    super(message, cause);
  }
}
