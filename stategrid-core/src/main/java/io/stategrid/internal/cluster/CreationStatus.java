package io.stategrid.internal.cluster;

/**
 * How far a request to create a cluster has come.
 *
 * @param description the cause, for the operator
 */
public record CreationStatus(Kind kind, String description) {
  /** Sent by position. */
  public enum Kind {
    /** The request may still succeed. */
    WAITING,
    /** The cluster was created and has opened while the request was pending. */
    CREATED,
    /** A seed, or a member that has contacted one, knows a cluster. */
    EXISTS,
    /** The seeds cannot form a cluster as they are. */
    REFUSED
  }

  static CreationStatus createWaiting(String description) {
    return new CreationStatus(Kind.WAITING, description);
  }

  static CreationStatus createRefusal(String description) {
    return new CreationStatus(Kind.REFUSED, description);
  }

  public boolean isFinal() {
    return kind != Kind.WAITING;
  }
}
