# Bug 69: a late status reply or a resent correction reopened a canceled order

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The order stayed reserved, and orders that fitted were refused.

**Cause.** Both counted as current, and their totals agreed.

**Fix.** Each report that reopens an order is followed by a status request.

**Cost.** The order is reserved for that round trip.

**Test.** `GatewayIdentityTest.lateReportLeavesCanceledOrderClosed`.
