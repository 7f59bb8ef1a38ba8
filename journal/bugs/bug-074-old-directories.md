# Bug 74: several old directories rolled the cluster back (partly fixed)

- **Found by:** independent model-run reproduction of the documented limits (K5).
- **Symptom:** Three voters restarted on backups, and served counters of 1 that had been acknowledged as 11. A fourth owner with
  the current data was admitted and rolled back too. A paused client served its old 11 as fresh after 101 had been acknowledged.
- **Cause:** The restored cluster kept its id, and used state versions and epochs a second time. A member compared only version
  numbers.
- **Fix:** The cluster record lists its last 32 coordinators with their first versions (`Lineage`), and heartbeats name the
  sender's. A member never adopts a state that does not descend from its own. The coordinator admits no such member, and commits
  that the cluster is rolled back; a deposed coordinator, which could be mistaken, cannot commit. Primaries then serve nothing
  until `accept-loss`, and the member is refused with its files unchanged. **What remains:** while only old directories run, they
  are bit for bit those of a cluster that was never newer, so no member can know. Refusing every such start would need an
  operator for each ordinary restart.
- **Second fix:** Only states are compared, so a backup of any age went unnoticed if only rows had changed since. The coordinator now
  commits an unchanged state again every 30 s. One later version proved too few, because the restored voters' first commit repeats it.
  A backup from the last 70 s before the failure can therefore still go unnoticed. A shorter interval would soon exhaust the 2^20
  versions that `accept-loss` can skip.
- **Rejected:** Admitting the newer member so that its logs win: both histories use the same epochs, so their logs cannot be
  matched. Ending every member: a forgotten client would then keep a deliberately restored cluster down.
- **Cost:** Each member saves the cluster state every 30 s. About 10 bytes of state for each of the last 32 coordinators, and 9 bytes for each heartbeat. After a deliberate
  restore, a forgotten newer directory stops the cluster until `accept-loss`.
- **Test:** `SplitBrainTest.memberWithNewerStateStopsClusterOnOldDirectoriesUntilLossIsAccepted`.
  The second fix has `memberRevealsRestoreOfBackupsAfterWhichOnlyRowsChanged`.
  `clusterWhoseDirectoriesAreAllOldServesNoOldValue` is expected to fail.
