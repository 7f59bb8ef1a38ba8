# The test of the row limit passed only with some seeds

- **State:** Fixed, in the test.
- **Found by:** the full test run, after a change of the transport had shifted the simulation's timing.
- **How it showed:** `RowMemoryTest.rejectsGrowthAtLimitOfSmallestOwnerAndAcceptsEverythingElse` exceeded a limit of 1 MiB by six rows of 8,000 bytes, and allowed five.
- **Cause:** Inserts continue until the full owner's announcement reaches their primaries. The tolerance of five was observed, not derived, and each row counts twice: in the replica and in the copy.
- **First fix, withdrawn:** Allowing six rows loosened the test to the most that had been seen.
- **Fix:** That test now waits four ticks after each insert, and requires `limit <= bytes < limit + one row`. The four are: the entry reaches the backup, is applied, is announced, and the announcement arrives.
  `insertsWithoutPauseExceedLimitOnlyUntilItsAnnouncement` keeps the old load. It allows only the inserts that completed within those four ticks before the last one began, and that one.
- **Figures:** Both pass with seeds 1 to 40. Without pauses, the excess was 15 to 48 KB, which is 1 to 3 rows, against a bound of 6 or 7.
- **Wrong guess:** that the backup's deferral of 50 ms belongs in the bound. That allowed 65 of the 67 rows, and so could hardly fail. A row of 8,000 bytes exceeds the simulation's batch of 1,024, and is not deferred.
