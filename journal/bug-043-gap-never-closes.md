# Bug 43: a sequence gap stopped all booking while orders flowed

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** After a wrong `BodyLength`, a resend served in part or a garbled gap fill, nothing was booked, and an order passed
the limit.

**Cause.** QuickFIX/J requests a gap once, and queues everything behind it. The gateway saw only the messages that it was given.

**Fix.** `ReceivedNumbers` sees each number on arrival, and an order waits until those are processed. `GapMonitor` requests a stalled
gap every 5 s, and halts the books after 15 s, because other processes grant orders too. It then skips the gap if the venue has resent
what follows. It counts polls, and none while a callback waits for the grid, so neither a pause nor a failover halts anything.
`SendRedundantResendRequests` was rejected: it sends a request for every queued message.

**Cost.** An order waits for the reports that arrived before it, and is refused after 5 s.

**Test.** `GatewayGapTest.refusesOrdersDuringGapAndRequestsRestOfIt`, `GatewayGapTest.haltsAndBooksLaterFillsAfterWrongBodyLength`.
