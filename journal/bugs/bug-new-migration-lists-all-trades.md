# After an upgrade, a book with millions of trades blocked each primary in turn

**Found by** independent model-run testing of the operator's tools.

**How it showed.** In a stored book with 4,000,000 trade ids, all five `RESERVE` calls were rejected for blocking their primary,
every partition failed over, and fills waited 8.6 s.

**Cause.** The fix of [bug 40](bug-040-orders-before-upgrade.md) copied every row of `risk.trades` to learn whether one exists. A
rejection discarded its marker, so the next call started again.

**Fix.** `ProcessorContext.hasRows` stops at the first present row.

**Cost.** A stored book that has fills but no trade id still passes once over the other books' trade ids in its partition. It
compares their routing keys and copies nothing. That was not timed.

**Test.** `OrderMigrationTest.storedBookDoesNotListItsTrades`, `ReplicaRowsTest.keyScanStopsOnRequest`.
