package io.stategrid.scenario.definition;

/** A scenario cannot be read or is not valid. The message names the field and its value. */
public final class ScenarioException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception with a message for the user. */
  public ScenarioException(String message) {
    super(message);
  }

  /** Creates an exception with a message for the user and its cause. */
  public ScenarioException(String message, Throwable cause) {
    super(message, cause);
  }
}
