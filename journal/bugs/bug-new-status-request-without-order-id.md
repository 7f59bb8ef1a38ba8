# The status of a newer order with the same ClOrdID ended an order's check

- **Found by:** a lead of independent model-run testing of the gateway, and a test that reproduced it.
- **Symptom:** A gap fill replaced a bust of the older order. Its position stayed wrong, and its book granted orders.
- **Cause:** The request named only the `ClOrdID`, and any reply ended it. The grid has only a digest of the `OrderID`.
- **Fix:** `ClosedOrderLog` stores each order's `OrderID`. After a reply for another order, one more request names both ids.
- **Rejected:** Naming the `OrderID` in every request. A venue whose `OrderID`s restart daily would answer for a newer order, although the `ClOrdID` is unique.
- **Not covered:** Orders that an earlier version listed as closed have no `OrderID`. A second reply for the other order ends the check, as a denial does in [bug 146](bug-146-report-discarded-in-reset.md), even if it answers a resend of the first request.
- **Cost:** One more line for each order, and up to one more synced write each second.
- **Test:** `GatewayResetTest.detectsLostReportOfOrderWhoseClientIdNewerOrderHas`; `detectsLostBustOfOlderOrderIfVenueIgnoresOrderId` (expected to fail).
