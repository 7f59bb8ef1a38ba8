# Bug 62: an old order was sent again under a new reservation

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The venue received an old buy of 900 for a reserved buy of 1.

**Cause.** A resend was approved by its `ClOrdID` alone.

**Fix.** Only the newest stored order with that id is resent, and only if its whole quantity is still reserved.

**Cost.** After a restart, the first resend reads the rest of the store.

**Test.** `GatewayResetTest.resendsOnlyNewestOrderWithClientId`.
