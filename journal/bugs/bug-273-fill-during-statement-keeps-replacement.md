# Bug 273: a fill during the statement kept a lost replacement reserved

**Found by.** Independent, model-run testing.

**Symptom.** 9,000 stayed reserved without a working order.

**Cause.** The whole entry of an order with a live report was skipped.

**Fix.** Such an entry, or the order's omission, still ends the replacement. If the entry has a larger total than the live reports, the confirmation may be in transit, and the statement is stale.

**Cost.** None.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `own a 20; request a 100; fill a 10; replace a 100; fill a 10`.
