# Bug 146: a report that a reset discarded was never booked

**Found by** the manual, which admitted it (K24), and a test that reproduced it.

**How it showed.** A bust that the venue queued after its logout was lost, and nothing halted.

**Cause.** After a reset, the gateway considered only open orders.

**Fix.** `ClosedOrderLog` lists the orders that close in a sequence. After a reset the gateway asks for each one's status, and grants
nothing until the replies. **Partly open:** if the venue has forgotten the order too, or the gateway never saw it, or it closed in an
earlier sequence, the session shows exactly what it shows on an ordinary morning. Only halting at every reset would cover that. An
independent model-run retest found that a reply for an order that 1d28820 had seen replaced went to its first id; it now goes to the id
in the reply. A temporary reject of a request is retried. Asking for all 7 days' orders would multiply the morning's wait.

**Cost.** One status request and one update for each order of the previous sequence, before the first new order: 50 s for 10,000 orders
at 5 ms. A further file in the store.

**Test.** `GatewayResetTest.detectsBustThatResetDiscards`, `GatewayResetTest.dailyResetHaltsNothing`,
`GatewayResetTest.detectsBustThatResetDiscardsWithItsOrder` (expected to fail).
