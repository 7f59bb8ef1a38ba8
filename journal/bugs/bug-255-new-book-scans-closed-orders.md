# `CREATE_BOOK` scanned every closed order of its partition

**Found by** independent, model-run testing of release 0.4.

**Symptom.** Beside 6M closed orders of another book, each creation blocked its primary for 100 to 140 ms, and two of ten caused failovers.

**Cause.** Earlier releases stored the working orders of a book without a limit as closed, so a first limit looked for them. `forEachRow` visits the table's keys in the whole partition.

**Still open.** Skipping the scan for a book without a trade, an order or an exposure row removed the stall, and was reverted. Release 0.2 left no other row for a foreign order in a book that had
neither a limit nor a position, so such a book granted its whole limit until its first statement. A safe fix needs to know that the whole partition has no such row, which no routing key does.

**Test.** `LateLimitTest.newBookVisitsNoClosedOrder` is expected to fail. `reservesWorkingOrderThatEarlierReleaseStoredAsClosed` fails with the reverted change.
