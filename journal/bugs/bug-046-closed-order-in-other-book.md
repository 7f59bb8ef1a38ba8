# Bug 46: an execution of a closed order went to the book of its `Account`

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A bust left positions of 100 and -100 for 0 and 0.

**Cause.** Only the `Account`'s book was searched for a closed order.

**Fix.** All of the session's books are searched. See [bug 48](bug-048-replaced-order.md) for how a report finds its order.

**Cost.** The first report of a foreign order takes one read for each book of the session, 64 at a time.

**Test.** `GatewayIdentityTest.bustOfClosedOrderWithOtherAccountGoesToOrdersBook`.
