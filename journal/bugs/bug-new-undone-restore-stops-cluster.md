# After a mistaken restore was undone, one of its clients stopped the correct cluster

- **Found by:** independent model-run testing of the operator's tools. The fix of [bug 74](bug-074-old-directories.md) had caused it.
- **Symptom:** A member revealed a restore, and the operator returned to the current directories. A client that had joined during the
  restore then started, and every partition refused until `accept-loss`.
- **Cause:** The client's state had counted one rollback and the current state none, so the client's passed for the newer history.
- **Fix:** A state that is marked as rolled back names the state that revealed it. A cluster that descends from that one refuses the
  client and keeps serving. A client that exited before the restore was revealed has no such mark. It still stops the cluster, since
  it proves that another history has served.
- **Why the rest has no fix:** Take a restore that was deliberate. The cluster trades on it, a client joins and exits, and then the
  directories from before the restore are started by mistake. The client must stop that cluster, because acknowledged updates are missing. The
  directories, the client's files and all messages are the same as after a mistaken restore that was undone: only the operator's intent
  differs. `accept-loss` states that intent, and changes no row of the running cluster.
- **Rejected:** Ignoring every marked state. The client would no longer reveal a second start on the same backups.
- **Cost:** Two optional fields at the end of the cluster record, and one byte in each heartbeat.
- **Test:** `SplitBrainTest.memberFromMistakenRestoreStopsClusterOnlyIfRestoreIsRepeated`.
  `memberThatExitedDuringMistakenRestoreDoesNotStopTheCorrectCluster` is expected to fail.
