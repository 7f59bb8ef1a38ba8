# Bug 140: an order that was submitted during the logon waited 30 s

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** It reached the venue with the next heartbeat.

**Cause.** No later message showed the venue its number.

**Fix.** The gateway sends a heartbeat after a logon with a stored order.

**Cost.** None.

**Test.** `GatewayGapTest.sendsOrderThatWasStoredDuringLogon`.
