# Bug 146: a report that a reset discarded was never booked

**Found by** the manual, which admitted it (K24), and a test that reproduced it.

**How it showed.** A bust that the venue queued after its logout was lost, and nothing halted.

**Cause.** After a reset, the gateway considered only open orders.

**Fix.** `ClosedOrderLog` lists the closed orders. After a reset the gateway asks for each one's status, and grants nothing until the
replies. The first fix listed only the previous sequence's orders, to keep the morning's wait short, and so missed a bust two days after
its trade. Now an order stays listed for 7 days, unless the venue denies it after a reset.

**Partly open, and no fix exists:** if the venue has forgotten the order too, or the gateway never saw it, the gateway receives the same
messages as on a morning on which nothing was discarded. Whatever refuses orders in one history refuses them every morning.
See also [N30](bug-new-temporary-reject-ends-check.md),
[N31](bug-new-stored-order-precedes-reset-check.md) and [N32](bug-new-reset-reopens-replaced-order.md).

A gap fill can replace an undelivered report too. If it covers a number that has never arrived, the gateway requires the status of
every open order and of each listed closed one, and [suspends](bug-043-gap-never-closes.md) its books until the replies.
The gap fill for a Logon covers no such number. The same limits remain: a gap fill of an unknown order's reports equals one of lost
heartbeats, and halting for those would halt the firm after each network outage.

**Cost.** One status request and two reads for each listed order, before the first new order. With a venue that remembers closed orders,
that is 7 days' orders. A further file in the store. [The same wait follows a lost heartbeat](bug-new-lost-heartbeat-suspends-books.md).

**Test.** `GatewayResetTest.detectsBustThatResetDiscards`, `dailyResetHaltsNothing`,
`detectsDiscardedBustOfOrderThatClosedBeforePreviousReset`, `asksOnceForOrderThatVenueHasForgotten`;
`GatewayGapTest.detectsBustOfClosedOrderThatGapFillReplaces`, `gapFillOfArrivedMessagesRequestsNoClosedOrder`;
`GatewayResetTest.detectsBustThatResetDiscardsWithItsOrder` and `detectsFillOfUnknownOrderThatGapFillReplaces` (expected to fail).
