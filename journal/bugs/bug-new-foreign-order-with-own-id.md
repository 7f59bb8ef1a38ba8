# A foreign order with the same `ClOrdID` released the gateway's order

**Found by** independent model-run testing of the clients.

**How it showed.** Its cancellation released 1,000 in another book, and the limit was passed.

**Cause.** Reports were matched by `ClOrdID` alone.

**Fix.** Another `OrderID`, or other terms without one, mean another order. See [bug 48](bug-048-replaced-order.md) for how a report
finds its order.

**Cost.** None.

**Test.** `GatewayIdentityTest.foreignOrderWithOwnClientIdReleasesNothing`.
