# After a voter had revealed a restore, a restart on the current directories opened nothing

- **Found by:** independent model-run testing of the core, on real processes.
- **Symptom:** The operator followed `status`, which then repeated its advice. `accept-loss` opened the cluster with every row.
- **Cause:** The voter's only directory has saved the rollback, and its state descends from those of the returned directories.
- **Fix:** The message and the manual name both steps. The restart alone still opens nothing: the cluster cannot prove that the returned logs prevail.
- **A second bug:** The coordinator keeps proposing epochs while the cluster is rolled back. Each proposed primary appended its epoch's first entry to
  the old log, and sent that log to its backups, also to one that was not restored. After the undo, that log had the highest epoch. On real processes,
  with one restored member killed for 30 s, 12 of 48 books lost a trade; with 12 s, none did.
- **Its fix:** A proposed primary fences, but adopts and appends nothing until the loss is accepted.
- **Failed attempt:** No migrations while rolled back. The update was still lost.
- **Rejected:** No proposals either. Only a proposed primary finds a damaged log, which `accept-loss` must list.
- **Cost:** Logs are adopted after `accept-loss`, not before it.
- **Test:** `RestoreDetectionTest.undoneRestoreThatVoterRevealedKeepsUpdates`, `undoneRestoreKeepsUpdatesAfterFailoverOnOldCopies` and
  `acceptedRestoreOpensAfterRestoredReplicaHasFailed`.
