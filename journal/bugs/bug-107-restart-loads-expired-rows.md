# Bug 107: a restart loads expired rows, and the cluster rejects inserts

- **Found by:** independent model-run testing of storage.
- **Symptom:** an owner with 29 MiB of live rows restarted with over 300 MiB, announced itself full, and inserts were `REJECTED`.
- **Cause:** the recovery replayed a log of 512 MiB or more without removing a row, although the log holds the expiry marks too.
- **Fix:** the replay sweeps in proportion to its writes, as a running replica does, and once completely at its end.
- **Cost:** the sweep adds to the duration of a start; that was not measured.
- **Test:** `RowMemoryTest.restartLoadsNoExpiredRows`.
