# Bug 48: a replaced order became two orders

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The old order stayed reserved, and a fill that was resent under the new `ClOrdID` was booked twice.

**Cause.** `OrigClOrdID` was resolved for one report only, and the `OrderID` was never stored.

**Fix.** `OrderResolver` identifies an order by both ids. The report processor stores each further `ClOrdID` as an alias among the
closed orders. An order whose `ClOrdID` another has had gets a key with its `OrderID`, so both keep their totals. A key of the
`OrderID` alone was rejected: it can change at a replacement, and an own order has none when it is reserved. The first version guessed
an alias's key after a restart, and overwrote an earlier order's; seeds 116 and 125 of `GatewayRandomTest` showed that. It also applied
the status of a newer order with both ids to a closed one, which an independent model-run retest found.

**Cost.** One closed row for each replacement. `OrderState` and `ReportArguments` have further components. The start reads each open
order's state.

**Test.** `GatewayIdentityTest.replacedOrderStaysOneOrder`.
