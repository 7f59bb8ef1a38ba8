# Bug 66: a foreign order with yesterday's id was not reserved

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** Its acknowledgement reserved nothing, and it kept the old instrument.

**Cause.** Only a trade could restart an id, and only its totals.

**Fix.** With another `OrderID` it is another order. With the same, an acknowledgement on a later day starts the state again. See [bug
48](bug-048-replaced-order.md) for how a report finds its order.

**Cost.** None.

**Test.** `GatewayIdentityTest.reservesForeignOrderWithIdOfPreviousDay`.
