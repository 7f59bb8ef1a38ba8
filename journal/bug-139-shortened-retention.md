# Bug 139 (open): `set-retention` does not apply at once

**Found by** independent model-run testing of storage.

**How it showed.** After a change from 1 h to 16 s, a row of 32 s stayed for another 16 s.

**Cause.** Rows have no write time. Marks date them, a sixteenth of the old retention apart, so rows since the last mark count as
written at the change. They live too long, never too short.

**Fix.** None yet.

**Other options.** Marks whose distance grows with their age would be exact enough for any new retention. That is about 16 for
each doubling, a row of some 5 KB, which each written table of each partition would rewrite several times a second. Not built.

**Test.** `ElapsedTimeTest.shortenedRetentionAppliesToStoredRowsAtOnce` is expected to fail.
