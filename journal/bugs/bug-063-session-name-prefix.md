# Bug 63: a gateway released another session's orders

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** Orders of a session with a `TargetSubID` were released, and the limit was passed.

**Cause.** One session's name can be a prefix of another's, with the same separator as in an order's key.

**Fix.** A key that a longer session's name could explain is adopted only if this session's store has the order. Another separator was
rejected, because the keys are documented and stored.

**Cost.** None.

**Test.** `GatewayIdentityTest.leavesOrdersOfSessionWithLongerName`.
