# With a long retention, the fill of a reused `ClOrdID` was dropped

**Found by** independent model-run testing of the clients.

**How it showed.** The position was 100 for 200, undetected.

**Cause.** A closed order is kept for 7 days, and its reports for the execution retention. The day is ignored for an own order.

**Fix.** The dropped fill raises the total, so the status decides, and leaves the book unreconciled. See [bug
47](bug-047-correction-with-reused-id.md) for the confirmation.

**Cost.** An operator books the trade.

**Test.** `GatewayIdentityTest.detectsFillWithIdsThatOutliveTheirClosedOrder`.
