# Bug 226: a statement file merged two working orders

**Found by.** Independent, model-run testing.

**Symptom.** A replaced order and a new one with its first `ClOrdID` got one id, and the second entry was skipped: 1,000 reserved instead of 9,000.

**Cause.** The command had its own rule for ids, which did not avoid used ones.

**Fix.** `OrderIds` serves the gateway and the command. `Reconciler.resolveOrderIds` matches entries by the venue's id, and gives any other an unused id. A statement with two entries for one id is refused, and an entry whose id a newer, different order has makes it stale.

**Cost.** None.

**Test.** `CutoffAndStatementTest.fileKeepsReplacedOrderApartFromOrderWithItsFirstClientId`; `StatementCheckTest.contradictingEntryKeepsOtherEntriesFromBeingBooked`.
