# After an abandoned restore, a join never timed out

- **Found by:** independent, model-run testing of the fix of [257](bug-257-restore-outlasts-join-timeout.md), before any release.
- **How it showed:** `init --from-backup` was killed. With a table whose retention was below 16 times `join_timeout`, `Grid.join` waited without end.
- **Cause:** That fix counted every applied entry as progress, and a primary appends expiry marks by itself.
- **Fix:** Only a primary's announcement of a restore step counts.
- **Test:** `OnlineBackupTest.restoredRowsAreProgressOfWaitingJoin`, with a retention of 8 s; and the script.
