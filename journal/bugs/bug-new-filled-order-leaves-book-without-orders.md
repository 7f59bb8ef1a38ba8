# `RESERVE` ignored the exposure of orders that were never open

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** A foreign order's first report filled it. With an exposure of 1,000 under a limit of 1,000, `RESERVE` granted 1,000.
- **Cause:** `hasOrders` was set only with a reservation.
- **Fix:** Every saved order sets it, also one that only the trade processor names.
- **Cost:** None. A book that an earlier version left without the flag gets it with its next order or report.
- **Test:** `ReportProcessorTest.amountCountsExposureOfOrderThatWasNeverOpen`.
