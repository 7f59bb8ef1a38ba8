# The test of the row limit passed only with some seeds

- **State:** Fixed, in the test.
- **Found by:** the full test run, after a change of the transport had shifted the simulation's timing.
- **How it showed:** `RowMemoryTest.rejectsGrowthAtLimitOfSmallestOwnerAndAcceptsEverythingElse` exceeded a limit of 1 MiB by six rows of 8,000 bytes, and allowed five.
- **Cause:** Inserts continue until the full owner's announcement reaches their primaries. With seeds 1 to 40, the excess was 1 to 6 rows both before and after the changes. It was 6 in 14 seeds at `5e5380fb`, and in 8 at `f6288873`.
- **Fix:** The test allows six rows, the most that either commit showed. Its seed and load are unchanged.
