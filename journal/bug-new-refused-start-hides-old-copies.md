# A refused start made old copies look current

- **Found by:** independent model-run testing of the fix of [N70](bug-new-running-member-hides-restore.md), on real processes.
- **Symptom:** Three of four hosts were restored to 75 s old copies. The catalog refused their first start. After the second, 12 of 48 books lacked an acknowledged trade.
- **Cause:** A restarted member saves the current state before its admission, and the state records only the old copies of admitted processes.
- **Fix:** The directory keeps the version of its first start until a committed state names a process on it. Until its removal is synced, the member
  reports no later saved version, so a current directory cannot raise the cluster's bound above its own next start.
- **On real processes:** With the fix, the restore was revealed in 2 of 3 runs, with copies that were 75 s and 95 s old. The third, with 75 s, shared its
  3 cores with simulation tests, and served old rows. The cause is not proven. A guess: the 30 s between versions are active time, which lags under load.
- **Wrong guess:** The first test used replicas without a vote, and passed without the fix. A refused voter runs longer, and saves the state.
- **Cost:** An optional number at the end of the node's value, and one more save at each restart.
- **Untried leads:** All replicas of a partition have just returned from a long absence, and crash before their node files are synced; that could
  count as a rollback. The coordinator's wait of 250 ms may be too short for a client whose known voters are all absent.
- **Test:** `RestoreDetectionTest.refusedStartDoesNotChangeWhetherDirectoriesAreOld`, with old and with current directories.
