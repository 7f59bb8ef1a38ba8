# A restart on backups from before a recovery of the voters was not revealed

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** The restored cluster served a quantity of 100 instead of 900 while a member with the later state ran. That member's log
  advised erasing its directory, the only current one. Separately, `accept-loss` without a coordinator gave up a detected rollback
  without naming it.
- **Cause:** [Lineages](bug-074-old-directories.md) were compared only within one cluster id, and the recovery had changed the id. The guard
  against a replaced cluster runs only in admitted members.
- **Fix:** A waiting member that hears the coordinator of a cluster which its own has replaced sends it a heartbeat that names that
  cluster. The coordinator commits the rollback as for any later state. The member's log says to keep the directory, and the description
  of a recovery names a detected rollback.
- **Rejected:** Refusing the member, as within one id: leftover old directories could then keep the current cluster from starting. Ending
  the restored members: after a restart they would take the new id, with their old logs.
- **Cost:** One byte in each heartbeat. To return to a replaced cluster on purpose, the directories of the new one must be emptied first.
- **Test:** `SplitBrainTest.memberRevealsRestoreOfBackupsFromBeforeRecovery`, `recoveryOfVotersNamesDetectedRollback`.
