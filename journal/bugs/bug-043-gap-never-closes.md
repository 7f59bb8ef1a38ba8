# Bug 43: a sequence gap stopped all booking while orders flowed

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** After a wrong `BodyLength`, a resend served in part or a garbled gap fill, nothing was booked, and an order passed
the limit.

**Cause.** QuickFIX/J requests a gap once, and queues everything behind it. The gateway saw only the messages that it was given.

**Fix.** `ReceivedNumbers` sees each number on arrival, and an order waits until those are processed. `GapMonitor` requests a stalled
gap every 5 s, and halts the books after 15 s, because other processes grant orders too. It then skips the gap if the venue has resent
what follows. It counts polls, and none while a callback waits for the grid, so neither a pause nor a failover halts anything.
`SendRedundantResendRequests` was rejected: it sends a request for every queued message.

That first fix let other processes reserve for those 15 s, and while a doubtful report awaited its status. Now the gateway suspends the
books in the grid, before it sends its `ResendRequest` or counts the doubtful report. Using the halt flag was rejected, because its
automatic end could undo an operator's halt. A lease was rejected, because a killed gateway's reports are still missing when it
expires. A suspension counts in `unreconciledOrderCount`, so `BookLimit` keeps its layout and every existing check sees it. Another
gateway's order waits up to 5 s for its end; otherwise two gateways that reconnect together would release each other's stored orders.

Nothing is suspended without evidence of a missing report: not during a disconnection, and not for the check after a daily reset. That
would refuse other processes every night and morning.

**Cost.** An order waits for the reports that arrived before it, and is refused after 5 s. Two updates for each of the session's books
at each gap, during which `RESERVE` and `RESERVE_ORDER` are rejected. A gateway that dies then leaves its books suspended until it
returns. A further table and processor.

**Test.** `GatewayGapTest.refusesOrdersDuringGapAndRequestsRestOfIt`, `GatewayGapTest.haltsAndBooksLaterFillsAfterWrongBodyLength`,
`GatewaySuspensionTest`.
