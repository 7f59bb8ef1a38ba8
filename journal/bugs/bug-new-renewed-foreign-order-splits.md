# A foreign order that resumed after done for day became two orders

- **Found by:** independent model-run testing of the clients and the gateway, at `b2d5a27`.
- **Symptom:** A good-till-cancel order that had been replaced, or that got a new `OrderID` at each renewal, was reserved twice or left its book unreconciled.
- **Cause:** Its first report of the day counted as the start of another order with a reused `ClOrdID`.
- **Fix:** An order that is done for day takes a report with its current ids and terms.
- **Regression of the first version:** An unfilled order took every report with a new `OrderID`. In an independent model-run retest, a new order with its `ClOrdID` was not reserved, and fills gave 1,500 under a limit of 1,000 (`reservesNewOrderWithClientIdOfOneThatIsDoneForDay`).
- **Second attempt, undone:** It took only a restatement with a new `OrderID`. Two renewed orders with one `ClOrdID` then shared a reservation (`reservesTwoRenewedOrdersWithOneClientId`).
- **Still open:** An unfilled order's renewal with a new `OrderID` starts a second order. After a fill, the next renewal leaves the book unreconciled (`renewalsWithNewOrderIdsKeepOneOrder` and `renewalByAcknowledgementWithNewOrderIdKeepsOneOrder`, expected to fail).
- **Cost:** One status request for such a renewal.
- **Test:** `GatewayIdentityTest.replacedForeignOrderResumesAfterDoneForDay`, `renewalsWithNewOrderIdsKeepOneOrder`.
