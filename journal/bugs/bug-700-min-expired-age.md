# Bug 700: `getMinExpiredAgeMs` exceeded the age of an expired row

**Found by** independent, model-run testing of the fix of [520](bug-520-retention-change-doubles-trade.md).

**How it showed.** With a retention of 3 s, a partition was idle for 20 s and got one write. The row had expired 3.4 s later, but the call said that none below 21.1 s had.
After a lengthening, a statement could thus book an expired trade again. Conversely, after a stop of all members for longer than the retention, the age omitted the downtime, so missed trades were refused.

**Cause.** The age came from the append history alone, but marks expire rows too. A mark can cover updates that have no point yet, and those follow the last earlier point by any time.
A new epoch adds a point with its own start time, while the mark of the same index has the old epoch's deadline.

**Fix.** The mark of the expired version stays in its list, and its time gives the age, unless the history proves a higher one. No format changes, and no row expires at another time.

| Rejected by reading | Why |
| --- | --- |
| The history's next point | After an idle period it can be the present. |
| A point with each mark, at the mark's time | The history expires the rows of every table, so one wrong deadline could then delete rows. |
| A field for the time | It needs a new format, and the mark already has it. |

**Cost.** 16 bytes for each table and partition. An idle period no longer raises the age: it stays near the retention in force, which `TradeExpiry` applies anyway.
On data of 0.4, the old estimate applies until the next mark expires, which takes at most a sixteenth of the retention.

**On real processes.** One run each:

| Case | Before: result for a row's age, s | After |
| --- | --- | --- |
| One write after 20 s, retention 3 s | 21.1 for 3.4 | 3.0 for 3.4 |
| All members stop for 9 s, retention 8 s | 0.4 for 18.7 | 11.5 for 11.9 |

**Tests.** `PartitionTimeTest.minExpiredAgeDoesNotExceedAgeOfExpiredRow` and `minExpiredAgeIncludesDowntime`.
