# Bug 53: the status of an order without a `ClOrdID` was never requested

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A skipped fill went undetected, and a rejected order stayed reserved.

**Cause.** The request was built from the `ClOrdID` alone.

**Fix.** It carries the `OrderID`, which also fills the required `ClOrdID`.

**Cost.** None.

**Test.** `GatewayGapTest.statusRevealsFillAfterGapFillThatCoversReply`.
