# After an upgrade, a reset did not check the orders that the old gateway had closed

- **Found by:** independent model-run testing of the upgrade.
- **Symptom:** A reset discarded a bust. The position was 0 for 100, and an order passed the limit.
- **Cause:** Only the own orders of the message store's current sequence were listed.
- **Fix:** The first start also lists the orders of the last 7 days' reports in QuickFIX/J's message log.
- **Still open:** `f4c13b4` stored no state of a closed order, so a status has no booked quantity to be compared with, and applying it would leave each filled order unreconciled. Untried: creating those states from the log's last `CumQty`. A store that already has a `.received` file is not migrated again.
- **Cost:** One more read of the message log at the first start.
- **Missed at first:** In an independent model-run retest, own orders were skipped if the venue did not echo `Account`. The log's `NewOrderSingle` lines now count (`resetChecksLoggedOrderWhoseReportsHaveNoAccount`).
- **Untried lead:** The orders of a large message log may exhaust the heap.
- **Regression:** In that retest, the status of a partly filled order came under its cancellation's `ClOrdID`, started a second order, and left the book unreconciled. A reply with an unknown `ClOrdID` now belongs to the requested closed order (`resetComparesStatusUnderClientIdOfCancellation`). The first version did not accept the alias that this reply stores, and repeated the request without end if another book had an open order with the key.
- **Test:** `GatewayUpgradeTest.resetChecksClosedOrderThatOnlyMessageLogNames`; `resetChecksClosedOrderWithoutStoredState` (expected to fail).
