# A replacement with another Account, or reported as a new order, was not reserved

- **Found by:** independent model-run testing of the clients and the gateway, at `b2d5a27`.
- **Symptom:** The gateway granted 900 beside working buys of 1,000, under a limit of 1,000.
- **Cause:** Only an execution's `Account` was compared with its order's. An acknowledgement with an `OrigClOrdID` went to the canceled order.
- **Fix:** A replacement or restatement with another `Account` halts both books; the reservation stays in the first. An acknowledgement with a new `OrderID` starts an order, whatever its `OrigClOrdID`.
- **Cost:** If a venue acknowledges a replacement in that way and never ends the original, both stay reserved until `CLOSE_ORDER` (`acknowledgementOfReplacementReleasesOriginal`, expected to fail). With one order, a later cancellation of the original would release the working one.
- **Regression of the first version:** In an independent model-run retest, a renewal under the order's current `ClOrdID` also started an order (`renewalWithOriginalClientIdAndNewOrderIdKeepsOneOrder`).
- **Test:** `GatewayIdentityTest.haltsBothBooksIfReplacementChangesAccount`, `reservesReplacementThatIsReportedAsNewOrder`.
