# Bug 13: the first reads after an outage return expired rows

- **Found by:** independent model-run testing of storage and of recorded histories.
- **Symptom:** a forwarded read in the first duty cycle after a restart or a pause returned a row of three times its retention.
- **Cause:** the expiry marks advanced before each processor call and in `replicate`, which follows the reads of a duty cycle.
- **Fix:** `ReadServer` advances them first. If they are due but the log is sealed, it drops the read, which its caller repeats.
- **Failed attempt:** a test that paused all replicas passed without the fix, because the reader had stopped sending by then.
- **Cost:** none measured.
- **Test:** `ForwardedReadTest.firstReadAfterPauseFindsNoExpiredRow`.
