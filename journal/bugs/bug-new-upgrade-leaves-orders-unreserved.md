# Orders that `f4c13b4` had not reserved stayed unreserved after the upgrade

- **Found by:** independent model-run testing of the upgrade.
- **Symptom:** Foreign, renewed and reopened orders reserved nothing until their next report: 15 cases in 120 random order histories, and none after the fix.
- **Cause:** `f4c13b4` stored no row for them, so the new gateway did not ask for their status.
- **Fix:** `WorkingOrderMigration` reads the message log at the first start. It stores each such order as done for day, with the log's `CumQty` as booked, and makes its status due. The reply reserves it.
- **Rejected:** Reserving from the log would halt books whose day orders expired without a report.
- **Not covered:** Without the message log, nothing names these orders. One without a report for 7 days counts only if its `TimeInForce` is good till cancel or date.
- **Regression of the first version:** It took logged but unprocessed reports as booked. In an independent model-run retest, their resends left books unreconciled. They are now skipped (`countsNoUnprocessedReportAsBooked`). The first of them may be booked, so if it is an execution, its order is left to the resend. A fill that an earlier sequence logged but never booked still counts as booked.
- **Cost:** Up to three more reads of the log at the first start.
- **Test:** `WorkingOrderMigrationTest.reservesWorkingForeignOrder`.
