# A restart forgot an order that another process had closed

**Found by** independent model-run testing of the clients and the gateway.

**How it showed.** An operator closed an order while the gateway was stopped, and a reset discarded its fill. The position was 0 for
100, and an order passed the limit.

**Cause.** The fix of [N47](bug-new-reset-skips-order-closed-elsewhere.md) found such an order only in the gateway's memory. A new
process adopted only the orders that were open in the grid.

**Fix.** `ClosedOrderLog` also lists the open orders, and a new process adopts each of them, so it asks about them as the old one
would have. The check of closed orders no longer skips those that the venue has not acknowledged.

An independent model-run retest found two faults of that fix. A released order, which is now checked, took the status of another
book's order with its `ClOrdID`; such a reply is now that other order's. And an adopted order that was closed in the grid kept its book
suspended if the venue rejected its status request; that reject now ends it, and a release is written at once.

The file is also synced, so that a power loss drops no order from the checks. No test shows that.

**Other options.** Listing each order as closed when it is sent needs no new kind of line. But the check after a reset removes those
entries, and they expire after 8 days, while an order can stay open.

**Cost.** One synced write when an order opens, and one when it closes. An order that is closed between the stop of an older gateway and the first start of
this one is not listed.

**Test.** `GatewayResetTest.detectsLostFillOfOrderThatWasClosedWhileGatewayWasStopped`, `remembersOpenOrderAcrossCheckAfterReset`,
`statusOfOtherBookLeavesReleasedOrderWithItsClientId`; `GatewayGapTest.lastingRejectEndsCheckOfOrderThatClosedBeforeRestart`.
