# Bug 54: one rejection disabled the halt for a denied order

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** An order whose fill was lost was released without a halt.

**Cause.** The flag that explains a denial was never cleared.

**Fix.** A status reply or an execution that shows the order working clears it.

**Cost.** None.

**Test.** `GatewayIdentityTest.haltsBookForDeniedOrderWhoseCopyWasRejected`.
