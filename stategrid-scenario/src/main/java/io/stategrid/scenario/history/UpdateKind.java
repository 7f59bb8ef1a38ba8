package io.stategrid.scenario.history;

/** The entry processor that an update runs. */
public enum UpdateKind {
  MARK(EventType.MARK),
  FILL(EventType.FILL),
  RESERVE(EventType.RESERVE);

  final EventType eventType;

  UpdateKind(EventType eventType) {
    this.eventType = eventType;
  }
}
