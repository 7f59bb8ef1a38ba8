# Bug 72: a bust before its trade left a correct book unreconciled

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The position equaled the venue's, but orders were refused.

**Cause.** The order started from the bust's total, which includes the trade, and then added the trade.

**Fix.** The trade's row records that it is already counted.

**Cost.** None.

**Test.** `GatewayIdentityTest.bustBeforeTradeOfForeignOrderLeavesBookReconciled`.
