# A foreign Pending New replaced the reservation of an own order with its ClOrdID

- **Found by:** independent model-run testing of the clients and the gateway, at `0821ce3`.
- **Symptom:** An own reservation fell from 100 to 1. A rejection without an `OrderID` released it.
- **Cause:** Without an `OrderID`, the new order got the other order's key.
- **Fix:** Such a report is not applied. A pending order is reserved at its acknowledgement, and any other report with fills or a rest halts its book.
- **Rejected:** A key with the Pending New's own `OrderID` would leak the reservation if that id is provisional.
- **Cost:** Such an order is not reserved until the venue accepts it.
- **Test:** `GatewayIdentityTest.unacceptedForeignOrderWithOwnClientIdReleasesNothing`.
