# Bug 220: a bust that trailed the statement left the restored quantity unreserved

**Found by.** Independent, model-run testing.

**Symptom.** A bust fell between the two requests. The book resumed with a position of 0 and 100 reserved, while 1,000 worked.

**Cause.** The list of orders was older than the list of executions. The live bust was a duplicate with a lower `CumQty`, which counted as older.

**Fix.** Applying the duplicate's totals would have left the book wrong until that report arrived. So a statement with an unknown amendment after its cursor books it, but is stale, and the next one has a newer list. A duplicate amendment whose totals differ suspends its source unless it is provably older. See [the decision](../decisions/order-of-arrival.md).

**Cost.** A second statement if a bust or correction of the last 60 s was lost or trails.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `own a 100; fill a 90; amend 0 0`.
