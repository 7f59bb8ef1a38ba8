# After a voter had revealed a restore, a restart on the current directories opened nothing

- **Found by:** independent model-run testing of the core, on real processes.
- **Symptom:** The operator followed `status`, which then repeated its advice. `accept-loss` opened the cluster with every row.
- **Cause:** The voter's only directory has saved the rollback, and its state descends from those of the returned directories.
- **Fix:** The message and the manual name both steps. The restart alone still opens nothing: the cluster cannot prove that the returned logs prevail.
- **What remains:** The coordinator keeps replacing replicas while the cluster is rolled back. If a restored replica fails in that time, the
  partition can keep the old rows after the undo and `accept-loss`, which announces that loss. Shown in the simulator, with 2 of 2 seeds.
- **Failed attempt:** No migrations while rolled back. The update was still lost. Untried: no failovers either.
- **Cost:** None.
- **Test:** `RestoreDetectionTest.undoneRestoreThatVoterRevealedKeepsUpdates`. `undoneRestoreKeepsUpdatesAfterFailoverOnOldCopies` is expected to fail.
