# Bug 398: the fix of 204 added fills that the position file included

**Found by.** Independent, model-run testing, and `LedgerFaultTest`.

**Symptom.** A statement file listed yesterday's trade with the `OrderID` of today's granted order: 100 instead of 900. And with a venue's clock 3 hours behind, each import doubled the fills of own orders.

**Cause.** The first version of [204's fix](bug-204-trade-contradicts-order.md) took every time that preceded the grant by over 60 s for wrong, and used the booking's.

**Fix.** Only a difference of over a day is wrong by itself. A source whose clock is further behind than 60 s dates its files too, so its time stands unless the grant followed the import.
A statement's entry before the cursor is no fill of a granted order.

**Cost.** If such a source's files are dated by the cluster's clock after all, a fill of an order that was granted between the cutoff and the import is dropped, as before 204.

**Test.** `TradeTimesTest.fileOnVenueClockThatIsHoursBehindIncludesFill`, `statementDoesNotAddEarlierTradeWithIdsOfGrantedOrder`.
