# Bug 272: a book never stayed resumed while fills trailed the statement

**Found by.** Independent, model-run testing.

**Symptom.** 34 statements in 25 s, and 155 of 177 orders refused.

**Cause.** The statement raised the order's `CumQty` and kept `LeavesQty`, so the last trailing report was a duplicate with other totals.

**Fix.** A statement's executions no longer change an order's totals. A trade that only a statement has booked is marked, and its first live report advances the order as a new one would.

**Cost.** One more write of such a trade.

**Test.** `StatementCheckTest.fillsThatTrailStatementSuspendNothing`.
