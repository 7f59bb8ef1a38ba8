# Bug 224: a new order with the ids of one that ended unseen was never reserved

**Found by.** Independent, model-run testing.

**Symptom.** Its acknowledgement had a lower `CumQty` than the stale row, and was ignored. The statement then released the row.

**Cause.** A lower `CumQty` counted as proof that a report is older.

**Fix.** `ReportedOrders.isSuperseded` is the one place that lets a report be ignored. While an order awaits a statement, an ignored report with a remaining quantity must have an earlier time; otherwise it invalidates the statement, and any file that precedes it. See [the decision](../decisions/order-of-arrival.md).

**Cost.** One more statement in that case.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `foreign a 10; fill a 5; cancel a; foreign a 90`.
