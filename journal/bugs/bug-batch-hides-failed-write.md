# A closing batch replaced the exception of a failed row write

- **Found by:** Simulation seed 252 at `ccd9a9b2`, which kills a copy's writer inside a row write. The 200 seeds of `mvn verify` stop just short of it.
- **Cause:** A failed write marks its pool. The `finally` block that ended the batch then threw "an earlier write has failed", which replaced the first exception. The simulator took its own kill for a crash. A real member would have reported the wrong exception, with the right one as its cause.
- **Fix:** `WriteBatch` is `AutoCloseable`, and all four users have try-with-resources, so the second exception is suppressed. No row or answer was wrong.
- **Rejected:** Discarding the deferred writes silently if the pool has failed. A caller could then publish a position whose rows it had not written.
