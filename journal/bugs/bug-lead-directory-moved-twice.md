# Lead: a directory that is moved twice (no loss, not changed)

A moved directory keeps one former node id. A second move drops the id of the first if the cluster still names the original one.
In simulation, with 5 ms to 4 s between the moves:

- In a running cluster, none of 10 intervals needed an operator.
- With every process killed at both moves, 2 of 14 did: 500 and 800 ms, when the cluster named both ids. The members named the absent
  address, and `accept-loss` kept every acknowledged update.

That equals one lost disk in a restart of the cluster, and `docs/operations/recovery.md` now says so. Several former ids would change the
model-checked quorum rule, in which one directory counts once. `DirectoryCasesTest` has both cases, and `directoryThatMovesInTwoRestartsOfTheClusterNeedsNoOperator` is expected to fail.
