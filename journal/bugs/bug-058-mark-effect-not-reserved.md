# Bug 58: an order's effect on the mark was not reserved

**Found by** independent model-run testing of untried leads.

**How it showed.** With 800 loaded at 10, no tick and a limit of 10,000, a buy of 1 at 12 and a buy of 1,900 in another instrument were
granted, and their fills gave 11,512. A sell of 1 at 14 gave 11,186.

**Cause.** Without a tick, a fill's price becomes the mark. That revaluation was checked once, for one order and on its own side, and then
forgotten.

**Fix.** Each instrument keeps its open orders by side and price (`PriceLevels`). Its open amounts cover the greatest rise and fall of the
position's value when any order is filled last. An order must fit on each side whose amount it raises. That includes prices below the mark
and of the other sign. A tick that expires turns the effect on without an update, so `OrderTotals` holds the amounts for both cases, and
`BookValuation` the oldest valid mark. A check after that mark's expiry lists the book's totals with the new `ProcessorContext.forEachRow`.
This replaces the special case for buys at negative marks.

| Rejected option | Reason |
| --- | --- |
| The highest and lowest price in the totals | They cannot fall when an order ends, so a reservation would outlive its order. |
| Reserve the effect also under a valid tick | It refuses ordinary passive orders in large positions. |
| Exempt an order whose complete fill reduces the exposure | A fill of 1 sets the mark too. |

**Cost.** A book without ticks reserves more. A passive sell above the mark can be refused in a book at its upper limit. A tick or a fill in
an instrument with open orders reads its levels and rewrites its totals on the replicas; books without open orders are unaffected. Speed was
not measured. Two new tables, and appended components in two.

**Test.** `MarkEffectTest`, `LimitPropertyTest.exposureStaysWithinLimitWhileFillsSetMarks`.
