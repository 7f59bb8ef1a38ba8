# Bug 64: after a restart, the rejection of a copy released a pending order

**Found by** independent model-run testing of the untried leads.

**How it showed.** The exposure reached 2,000 under a limit of 1,000.

**Cause.** Only memory knew that an order had been resent.

**Fix.** Every order of an earlier process counts as resent.

**Cost.** A status request after such a rejection.

**Test.** `GatewayGapTest.rejectionAfterRestartKeepsPendingOrderReserved`.
