# One old application blocked a restore, and the messages gave other causes

**Found by** independent, model-run testing of release 0.4.

**Symptom.** `init --from-backup` blamed a table conflict. After the application's exit it failed in the same way, until the new members' directories were emptied again.

**Cause.** The command dropped the seeds' evidence that a cluster exists, and added its hint about tables to every error.

**Fix.** It prints that evidence, which names the process, and the remedy. The members still refuse: a process of the old cluster is how they know that they would be a second one.

**Cost.** None.

**Test.** `BackupCommandTest.restoreNamesApplicationOfOldCluster`.
