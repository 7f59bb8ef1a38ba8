# audit refused its own archive after accept-loss

- **Found by:** independent, model-run testing.
- **Symptom:** It exited with "archives another cluster", although no record was lost.
- **Cause:** The archive knew its cluster only by the cluster id, which new voters change.
- **Fix:** Each archive has a random id, which the cluster stores as a cluster value. Either id identifies the cluster. A restored backup has neither.
- **Cost:** An archive of 0.4 gets its id at the first `audit` after the upgrade; an `accept-loss` before that still needs a new directory.
- **Test:** `AcceptLossCommandTest.oneConfirmationSufficesAfterCrashOfAllMembersWithOneAbsent`.
