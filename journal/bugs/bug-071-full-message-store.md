# Bug 71: with a full message store, orders were `APPLIED` but never sent

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** Of 40 reserved orders, the venue had 22.

**Cause.** An order counted as stored before the write, whose failure QuickFIX/J only logs.

**Fix.** It counts as stored after the write. Otherwise `submitOrder` throws, and the order is released.

**Cost.** None.

**Test.** `GatewayGapTest.releasesOrderThatMessageStoreRefuses`.
