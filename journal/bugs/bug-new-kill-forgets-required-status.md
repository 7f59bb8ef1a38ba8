# Bug N34: a kill forgot a required status of a closed order

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** After the restart, the book granted orders although a doubtful report was unconfirmed.

**Cause.** The request of [bug 47](bug-047-correction-with-reused-id.md) was only in memory, and a logon asks only for open orders.

**Fix.** `ClosedOrderLog` keeps it due.

**Cost.** One line in that file.

**Test.** `GatewayIdentityTest.asksForDoubtfulClosedOrderAgainAfterRestart`.
