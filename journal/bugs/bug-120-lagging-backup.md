# Bug 120: `safe-to-stop` counted a backup that saved nothing

**Found by.** Independent model-run testing of untried leads.

**Symptom.** A backup that lost long packets answered its primary but never closed its gap. After the permitted kill of the other
backup, no update was applied.

**Cause.** The command knew only whether members answer.

**Fix.** A primary lists the backups that lack a committed entry that is over 100 ms old. One that is listed in every round of the
survey does not count, and `status` warns of it.

**Cost.** A survey takes 2 s while a backup lags.

**Test.** `ClusterSurveyTest.laggingBackupIsNoSurvivorButMayBeStopped`.
