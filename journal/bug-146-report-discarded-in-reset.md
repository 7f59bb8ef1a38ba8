# Bug 146: a report that a reset discarded was never booked

**Found by** the manual, which admitted it (K24), and a test that reproduced it.

**How it showed.** A bust that the venue queued after its logout was lost, and nothing halted.

**Cause.** After a reset, the gateway considered only open orders.

**Fix.** `ClosedOrderLog` lists the orders that close in a sequence. After a reset the gateway asks for each one's status, and grants
nothing until the replies. **Partly open:** if the venue has forgotten the order too, or the gateway never saw it, or it closed in an
earlier sequence, the session shows exactly what it shows on an ordinary morning. Only halting at every reset would cover that. Asking
for all 7 days' orders would multiply the morning's wait. See also [N30](bug-new-temporary-reject-ends-check.md),
[N31](bug-new-stored-order-precedes-reset-check.md) and [N32](bug-new-reset-reopens-replaced-order.md).

A gap fill can replace an undelivered report too. If it covers a number that has never arrived, the gateway requires the status of
every open order and of each that has closed in this sequence, and [suspends](bug-043-gap-never-closes.md) its books until the replies.
The gap fill for a Logon covers no such number. The same limits remain: a gap fill of an unknown order's reports equals one of lost
heartbeats, and halting for those would halt the firm after each network outage.

**Cost.** One status request and one update for each order of the previous sequence, before the first new order: 50 s for 10,000 orders
at 5 ms. A further file in the store. The same wait follows a lost heartbeat, for every process that trades the session's books;
without resets, it covers the orders of 7 days.

**Test.** `GatewayResetTest.detectsBustThatResetDiscards`, `GatewayResetTest.dailyResetHaltsNothing`,
`GatewayGapTest.detectsBustOfClosedOrderThatGapFillReplaces`, `gapFillOfArrivedMessagesRequestsNoClosedOrder`;
`GatewayResetTest.detectsBustThatResetDiscardsWithItsOrder` and `detectsFillOfUnknownOrderThatGapFillReplaces` (expected to fail).
