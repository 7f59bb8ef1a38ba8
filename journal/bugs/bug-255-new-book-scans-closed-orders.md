# `CREATE_BOOK` scanned every closed order of its partition

**Found by** independent, model-run testing of release 0.4.

**Symptom.** Beside 6M closed orders of another book, each creation blocked its primary for 100 to 140 ms, and two of ten caused failovers.

**Cause.** Earlier releases stored the working orders of a book without a limit as closed, so a first limit looked for them. `forEachRow` visits the table's keys in the whole partition.

**Fix.** Only a book with a trace of earlier activity scans: a trade, an order, or an exposure row of an earlier release.

**Cost.** Release 0.2 left no other row for a foreign order in a book that had neither a limit nor a position. If such a book gets its limit within 7 days of a direct upgrade, its gateway's first statement
reserves that order, as it does one that was placed while the gateway was down. Keeping the scan for that case needs a fact about the whole partition, which no routing key has.

**Test.** `LateLimitTest.newBookVisitsNoClosedOrder` and `statementReservesClosedOrderOfBookWithoutAnyOtherRow`.
