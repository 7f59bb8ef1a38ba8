# A foreign order that resumed after done for day became two orders

- **Found by:** independent model-run testing of the clients and the gateway, at `b2d5a27`.
- **Symptom:** A good-till-cancel order that had been replaced, or that got a new `OrderID` at each renewal, was reserved twice or left its book unreconciled.
- **Cause:** Its first report of the day counted as the start of another order with a reused `ClOrdID`.
- **Fix:** An order that is done for day takes a report with its current ids and terms. If it has had no trade, it also takes one with a new `OrderID`, which a status then confirms.
- **Cost:** One status request for such a renewal.
- **Test:** `GatewayIdentityTest.replacedForeignOrderResumesAfterDoneForDay`, `renewalsWithNewOrderIdsKeepOneOrder`.
