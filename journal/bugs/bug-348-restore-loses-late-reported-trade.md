# Bug 348: a restore lost a trade that was reported late

**Found by.** Independent, model-run testing.

**Symptom.** Its time preceded the backup's cursor, so no statement listed it again: 100 instead of 900.

**Cause.** A loss kept the cursor.

**Fix.** The first statement after a loss starts at the cutoff, or 7/8 of the retention ago if that is later.

**Cost.** That statement is longer.

**Test.** `StatementCheckTest.statementAfterLossStartsAtCutoff`.
