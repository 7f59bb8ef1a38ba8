# The cancellation or replacement of one order released another with its ClOrdID

- **Found by:** independent model-run testing of the clients and the gateway, at `0821ce3`.
- **Symptom:** A foreign order's cancellation released an own order, and the exposure reached 1,990 under a limit of 1,000.
- **Cause:** `OrigClOrdID` alone found the order, without a comparison of its `OrderID` or terms.
- **Fix:** The order with the report's `OrderID` comes first. Without one, an order with the same book, instrument and side counts as renumbered, and its status must confirm an end. Two such open orders halt the book.
- **Regression of the first version:** A closed order with the replacement's new ids took the report, so the open one kept its old reservation. A current replacement now prefers an open order.
- **Not covered:** The replacement of an order that the gateway never saw, with the `ClOrdID` and the terms of an open one, equals that order's renumbering (`replacementOfUnseenOrderWithSameClientIdAndTermsReleasesNothing`, expected to fail).
- **Cost:** A status request for each cancellation with a new `OrderID`, and a pass over the open orders for each renumbering.
- **Second regression:** In an independent model-run retest, the replacement of a closed order changed an open order with its `ClOrdID` and terms. The report fits both if the closed one is done for day or ended on that day, so it now halts the book (`haltsForReplacementThatFitsOpenAndClosedOrder`).
- **Test:** `GatewayIdentityTest.changeOfForeignOrderWithOwnClientIdReleasesNothing`, `haltsForReplacementThatFitsTwoOpenOrders`, `replacementWithIdsOfClosedOrderChangesOpenOne`.
