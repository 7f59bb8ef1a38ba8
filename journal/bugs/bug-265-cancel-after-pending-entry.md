# An order could not be canceled after a statement had listed its pending request

- **Found by:** independent, model-run testing.
- **Symptom:** After a reconnection the venue listed `OrdStatus=E`, `ClOrdID=a2`, `OrigClOrdID=a1`, and then rejected a2. The replacement stayed reserved, and `cancels a1` was `UNKNOWN_ORDER`.
- **Cause:** The statement stored the entry's `ClOrdID`, which is the pending request's.
- **Fix:** A pending entry gives its order the `OrigClOrdID`, unless its `ClOrdID` is the order's current one. A reject that names an open order, but not by its current `ClOrdID`, suspends the book.
- **Cost:** None.
- **Test:** `GatewayReplacementTest.cancelsOrderWhoseListedReplacementIsRejected`.
