# Bug 65: a good-till-cancel order was unreserved from its second restatement on

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** On the third day, 0 of 1,000 was reserved.

**Cause.** The id of a status report had no date, so the restatement was a duplicate.

**Fix.** The id includes `TradeDate`, `TransactTime`, `ClOrdID` and `Price`. A duplicate that differs from the order is confirmed. See
[bug 47](bug-047-correction-with-reused-id.md) for the confirmation.

**Cost.** None.

**Test.** `GatewayIdentityTest.reservesOrderAfterEachRenewal`.
