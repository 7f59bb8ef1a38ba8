# A restore that outlasted `join_timeout` ended its owners

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** `Grid.join` threw in every owner while rows were being restored, and each repetition started again from row 0.
- **Cause:** A join waits for the restore, but only members and readable partitions counted as its progress.
- **Fix:** A primary announces each step of a restore that it executes, and that counts too. An abandoned restore thus still ends the join.
- **Test:** `OnlineBackupTest.restoredRowsAreProgressOfWaitingJoin`, and the script.
