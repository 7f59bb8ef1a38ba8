# Orders that `f4c13b4` had not reserved stayed unreserved after the upgrade

- **Found by:** independent model-run testing of the upgrade.
- **Symptom:** Foreign, renewed and reopened orders reserved nothing until their next report: 15 cases in 120 random order histories, and none after the fix.
- **Cause:** `f4c13b4` stored no row for them, so the new gateway did not ask for their status.
- **Fix:** `WorkingOrderMigration` reads the message log at the first start. It stores each such order as done for day, with the log's `CumQty` as booked, and makes its status due. The reply reserves it.
- **Rejected:** Reserving from the log would halt books whose day orders expired without a report. Omitting the lines that the venue may resend could book a trade twice.
- **Not covered:** Without the message log, nothing names these orders. One without a report for 7 days counts only if its `TimeInForce` is good till cancel or date.
- **Cost:** One more read of the log. If the old gateway ended with such an order's executions logged but unbooked, they are booked, and the book is unreconciled until `ACCEPT_ORDER_QUANTITY`. After `SIGKILL` in a burst, 24 books refused orders, against 30 before.
- **Test:** `WorkingOrderMigrationTest.reservesWorkingForeignOrder`.
