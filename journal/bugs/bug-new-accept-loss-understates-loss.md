# `accept-loss` asked to confirm "the latest updates", and gave up all rows

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** After an interrupted acceptance, only the empty backups of an epoch that never opened were running. The description
  still said "the latest updates".
- **Cause:** Any running member of any set, or any learner, counted as a holder of rows.
- **Fix:** Only members of the active set count. An unproven log that is empty is described as "all rows" too.
- **Cost:** A partition of which only a learner runs is described as "all rows may be missing", although that learner may have
  most of them.
- **Test:** `OutageCasesTest.lossIsDescribedAsAllRowsIfOnlyEmptyReplicasRun`.
