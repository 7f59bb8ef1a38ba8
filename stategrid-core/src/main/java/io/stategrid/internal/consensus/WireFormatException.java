package io.stategrid.internal.consensus;

/** A control message or a saved record does not match its format. */
public final class WireFormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception whose {@code message} names the field and its value. */
  public WireFormatException(String message) {
    super(message);
  }
}
