# Bug 67: a replaced price was ignored

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** 100 was reserved for 1,000.

**Cause.** The price was read only for an unknown order.

**Fix.** A current report sets the price, and one that may be late only raises it.

**Cost.** None.

**Test.** `GatewayIdentityTest.reservesReplacedPrice`.
