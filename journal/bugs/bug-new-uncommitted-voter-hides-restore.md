# A voter that had crashed just after a commit did not reveal a restore

- **Found by:** a simulated check of a lead, and independent model-run testing of the operator's tools on real processes.
- **Symptom:** Four of five voters ran on backups. The fifth joined on its current directory, and its rows were rolled back too.
- **Cause:** A voter saves up to 500 ms late that its proposal is committed. After a crash in that time it reported version 0, which every history includes.
- **Fix:** It reports the last state that its proposal proves to be committed: the previous version if the proposal's coordinator made it, and
  otherwise the version before that coordinator's first.
- **Also:** The rolled-back state at first still named version 0 as the lost state. A second start on the same backups then passed for
  the undo of the restore, and served old rows in the simulator. It now names the proven version.
- **Rejected:** Always the previous version. A new leader repeats an uncommitted value under the next version, so that one may never have been committed.
- **Cost:** One number in each heartbeat. Such a voter is at least one version behind, so the backup may have to be 30 s older for it to notice.
- **Test:** `RestoreDetectionTest.voterWhoseLastStateIsNotMarkedAsCommittedRevealsRestore`.
