package io.stategrid.acceptance.checker;

/** The documented guarantees that a history can violate. */
public enum Guarantee {
  /** An acknowledged update is in the final state, at the position that its result gave. */
  DURABILITY,
  /** No update takes effect twice, and none takes effect that nobody submitted. */
  EXACTLY_ONCE,
  /** A rejected, failed or not applied update changes nothing; only the expected ones fail. */
  OUTCOME,
  /** An update executes after everything that any process had seen before its submission. */
  UPDATE_ORDER,
  /** A session's or a thread's asynchronous updates to one partition apply in submission order. */
  SESSION_ORDER,
  /** Every submitted update gets exactly one completion. */
  COMPLETION,
  /** Only a low priority or {@code close} ends an update as not applied before its timeout. */
  RETRY,
  /** Under overload, a counter has every applied increment and no refused one. */
  OVERLOAD,
  /** The rows that a client receives are those of one version of the single order. */
  CONSISTENT_READ,
  /** A read includes its process's earlier reads, acknowledged updates and notified changes. */
  MONOTONIC_READ,
  /** A read includes everything that any process had seen more than 1 ms before. */
  FRESHNESS,
  /** A read includes the version of an awaited token. */
  VERSION_TOKEN,
  /** A scan of a table has every row of a routing key at one version, and no deleted row. */
  SCAN,
  /** A row exists for at least the retention after its last write. */
  RETENTION,
  /** After a snapshot, a subscription delivers every change once, in order, up to the last one. */
  SUBSCRIPTION,
  /** The replicas of a partition are on different hosts. */
  PLACEMENT,
  /** A host that is cut off acknowledges no new update. */
  ISOLATION,
  /** No call hangs or throws an undocumented exception, and no member fails. */
  NO_ERROR
}
