package io.stategrid.cli;

/** A run cannot be carried out. The message tells the user why. */
public final class RunException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception with a message for the user. */
  public RunException(String message) {
    super(message);
  }

  /** Creates an exception with a message for the user and its cause. */
  public RunException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
