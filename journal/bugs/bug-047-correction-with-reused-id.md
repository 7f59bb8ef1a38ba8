# Bug 47: a correction with the `ExecID` of an earlier trade was dropped

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The position was 190 for 1,000, and a further order was granted.

**Cause.** Any stored row with the id made a correction a duplicate, and a duplicate's totals were never compared.

**Fix.** A correction is a duplicate only of one with the same trade and quantity. Any dropped report whose totals could be the order's
next ones is `uncertain`, as is an amendment that may be out of order. The gateway then asks for the status, and grants no order in
that book until the reply. Other processes are refused too; see [bug 43](bug-043-gap-never-closes.md) and
[N34](bug-new-kill-forgets-required-status.md).

**Cost.** A status request after some duplicates. `ReportResult` and the report rows have further components.

**Test.** `GatewayIdentityTest.booksCorrectionWithExecIdOfEarlierTrade`, `GatewayRandomTest.bookEqualsVenueOrRefusesOrders`.
