package io.stategrid.internal.protocol;

/** A message that does not match its layout. It is thrown before the message has any effect. */
public final class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedMessageException(String message) {
    super(message, null, false, false);
  }
}
