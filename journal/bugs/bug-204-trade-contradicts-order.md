# Bug 204: a trade that contradicted its own order was applied, and the position was wrong

**Found by.** Independent, model-run testing.

**Symptom.** Three sales that each took the whole limit were filled with `timeMs` in seconds. Each was `APPLIED`, released its order and added nothing. With an unsigned quantity the position became +3,000 instead of -3,000.

**Cause.** The cutoff trusted any time, and the trade processor never compared a trade with its order.

**Fix.** An order stores the time of its grant. `TradeTimes` bounds a fill by that time and by its booking, for the trade processor, live reports and statements. A fill that overtakes an allowance's record is checked when the record arrives. A wrong side or instrument is booked, keeps the reservation, and halts the book. A time in the future, which every later import would have added again, counts as the booking's. See [the decision](../decisions/order-of-arrival.md).

**Cost.** 16 bytes for each order. An import whose cutoff falls between a fill's time and its order's later grant halts the book. So does an undeclared leg with an execution id of its own; see [373](bug-373-first-undeclared-leg-halts.md). The first version also caused [398](bug-398-earlier-trade-with-reused-order-id.md).

**Test.** `TradeTimesTest`.
