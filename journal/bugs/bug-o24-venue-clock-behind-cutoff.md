# Bug O24: a fill was dropped if the venue's clock was behind a cutoff

**Found by.** The project's own reading; independent, model-run testing listed it as open.

**Symptom.** After `import --as-of now`, a fill stamped before the cutoff changed its order and no position.

**Cause.** The cutoff is on the cluster's clock, and the fill on the venue's.

**Fix.** The rule of [204](bug-204-trade-contradicts-order.md) books it if its order was granted after the cutoff. For any other order, the source keeps the lag that its last acknowledgement of a granted order has proved, less 1 s for whole seconds. A fill whose time plus that lag follows the import is booked.

**Still open.** A source that has acknowledged no granted order, a fill within about 1 s of the import, and the trade processor's fill of an earlier order. There the same report, at the same moment, could be a delayed one that the file includes, so no rule is right for both. Halting on each was rejected: every import beside trailing reports would need an operator. `booksFillOfOtherTraderIfVenueClockIsBehind` is expected to fail.

**Cost.** As in 204.

**Test.** `TradeTimesTest.booksReportedFillAndItsBustIfVenueClockIsBehind`, `booksFillOfEarlierOrderIfAcknowledgementHasShownClockToBeBehind`.
