# A short pause of the last backup stopped a large partition for 9 s

- **Found by:** independent model-run testing of the core, on real processes.
- **Symptom:** One of three replicas reloaded a partition of 480 MB, and the remaining backup paused for 500 ms. Updates stopped for 9 to 11 s. Nothing was lost.
- **Cause:** The next set named the loading member as its only backup. Its snapshot counted as progress, so nothing superseded that set when the paused backup returned.
- **Fix:** If a proposed set has waited 250 ms for its backups, a learner that has caught up is added to it in a new epoch.
- **On real processes:** The outage was 9.4 s in one run without the fix, and 0.8 s in both runs with it. 9,435 updates ended as `NOT_APPLIED` without
  the fix, and 181 and 1,276 with it. Those were not analysed; the load includes low-priority updates, which are shed.
- **Cost:** One more epoch in that case.
- **Test:** `SecondCrashTest.updatesResumeSoonAfterPauseOfLastBackupWhileNewBackupLoads`.
