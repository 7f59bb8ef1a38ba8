# After a reboot of every host, frequent epochs kept all rows from expiring

**Found by** model-run code review of the partition's clocks, and reproduced in a unit test.

**How it showed.** After a reboot, with a new epoch every minute, no row of a 24-hour table had expired after 27 hours. Expired rows
would have filled the row memory.

**Cause.** When no host has the boot of the lower clock's record, the clock waits for a sample of one that has: for 10 minutes, or
a sixteenth of the shortest retention. Only the primary's memory held the start of that wait, so each epoch began it again.

**Fix.** A system row records the wait with the hosts' samples, and the next epoch continues it by monotonic clocks. The time
waited counts towards the retention, as before. The row counts only if its version exceeds that of the lower record.

**Failed attempt.** The first fix cleared the row when the wait ended. Independent model-run testing rolled back to `4c25034` during
the wait, which left the row in place. After the next upgrade the time since then counted twice, and rows of 10 s expired.

**Other options.** Writing the lower record at once would end the wait at the first change of epoch, and lose the downtime that a
late host can prove. The row of the last reboot may be older than the lower record, so its age could expire rows early.

**No bug.** `getLastRebootTimeMs` is withdrawn only by a sample within its epoch. If the one host that has not rebooted returns
in a later epoch, the time stays. Nothing measured that downtime when the marks were used, and the effect is a refusal until the next
tick. The first acknowledgements of an epoch carry samples, so an ordinary failover sets no such time.

**Cost.** One system row. Earlier releases ignore it.

**Test.** `PartitionTimeTest.expiresRowsAfterRebootAlthoughEpochChangesEveryMinute`; `doesNotCountSampleWaitOfEarlierRebootAgain`
and `ignoresSampleWaitThatPrecedesLowerRecord` guard the fix.
