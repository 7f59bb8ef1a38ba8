# Bug 139: `set-retention` did not apply at once

**Found by** independent model-run testing of storage.

**How it showed.** After a change from 1 h to 16 s, a row of 32 s stayed for another 16 s.

**Cause.** Rows have no write time. Marks date them, a sixteenth of the old retention apart, so rows since the last mark count as
written at the change. They live too long, never too short.

**Fix.** Each partition also keeps a history of points, each of which says that the entries up to an index were appended by a time.
A point follows an update within 1 s, and old points are thinned out to a sixteenth of their age. That is exact enough for any new
retention of 16 s or more. With a shorter one, rows from before the change can stay 1 s longer. After a crash, the rows of the last
second count as written when the partition reopened, unless the table's own marks show more. A point only states what has already
happened, so a missing one can delay an expiry, but never advance it.

**Other options.** One row with all points would have some 5 KB, and be rewritten every second. So each point is a row of 16 bytes,
which overwrites a redundant one. Points in the primary's memory alone would be lost at each failover and restart.

**Cost.** In a cluster with a replicas-only table, each partition that is being updated appends one more entry a second, and keeps
a few hundred more system rows. No format changed; earlier releases ignore these rows.

**Test.** `ElapsedTimeTest.shortenedRetentionAppliesToStoredRowsAtOnce` and `shortenedRetentionAppliesToRowsFromBeforeRestart`,
`PartitionTimeTest.shortenedRetentionExpiresStoredRowsWithinItsOwnBounds`. All three fail with the fix reverted.
