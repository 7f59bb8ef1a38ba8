# Bug 149: a renewal with `ExecType=0` reserved nothing

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The order worked without a reservation.

**Cause.** An acknowledgement of a closed order always counted as late.

**Fix.** The state records done for day, which an acknowledgement reopens unless it is resent or of an earlier day.

**Cost.** None.

**Test.** `GatewayIdentityTest.reservesOrderAfterEachRenewal`.
