# Bug N28: the status of a newer order with both ids reopened a closed one

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** After a reset, the check of a closed order left its book unreconciled.

**Cause.** The venue had given the ids to a newer order, and the fix of [bug 48](bug-048-replaced-order.md) applied that order's status
to the closed one.

**Fix.** A reply with another book, instrument or side belongs to another order.

**Still open** for an order without a `ClOrdID` in the same book, if the reset has also discarded the newer order's acknowledgement.
With equal terms no fix exists: a discarded bust that reopens the closed order gives the same reply, with `CumQty` 0 and the full
`LeavesQty`, and then the position is wrong. So the book refuses orders. With another instrument or side, the two orders would need two
rows, but the `OrderID` is the whole key. Replacing the closed order's row was rejected, because a later bust of it could then not be
checked.

**Cost.** None.

**Test.** `GatewayResetTest.statusOfNewerOrderWithSameIdsLeavesClosedOrder`; `statusOfNewerOrderWithSameOrderIdLeavesBookReconciled`
(expected to fail).
