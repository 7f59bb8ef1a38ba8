# A gateway restart halted a book, split an order, or booked a resent fill twice

- **Found by:** independent model-run testing of the clients and the gateway, at `b2d5a27`.
- **Symptom:** After a restart, the status of an order that had been accepted and then rejected halted its book. The renewal of an order whose replacement had a new `OrderID` reserved 1,600 for 600. If that replacement was queued, a resent fill gave 80 for 40 and a halt.
- **Cause:** The rejection was known only in memory. An adopted order has its first `OrderID`, so the renewal found it only through its alias, and counted as a new order. A reply under the old `ClOrdID` overwrote the stored `OrderID`.
- **Fix:** A working order takes a report with its current ids and terms. The last case has [the fix for replaced ids](bug-new-status-of-replaced-id-releases-order.md).
- **Still open:** The halt after a rejection. An attempt accepted a rejected status with the order's `OrderID` and no `OrdRejReason=5`. A venue that has forgotten an order can send the same, and `GatewayHaltTest.haltsBookWhenVenueForgetsAcceptedOrder` failed, so it was undone. Storing the rejection is untried.
- **Test:** `GatewayIdentityTest.confirmationOfRejectionAfterRestartHaltsNothing` (expected to fail), `renewalOfRenumberedOrderAfterRestartKeepsOneOrder`.
