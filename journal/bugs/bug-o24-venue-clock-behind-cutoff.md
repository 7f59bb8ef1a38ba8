# Bug O24: a fill was dropped if the venue's clock was behind a cutoff

**Found by.** The project's own reading; independent, model-run testing listed it as open.

**Symptom.** After `import --as-of now`, a fill stamped before the cutoff changed its order and no position.

**Cause.** The cutoff is on the cluster's clock, and the fill on the venue's.

**Fix.** The rule of [204](bug-204-trade-contradicts-order.md) books it if its order was granted after the cutoff. For any other order, the source keeps the lag that its last acknowledgement of a granted order has proved, less 1 s for whole seconds. A fill whose time plus that lag follows the import is booked.

A source without such an acknowledgement, such as one with only other traders' orders, had no lag. The gateway now measures one at each statement: a reply follows its request, so a `SendingTime` before the request's time proves it.
That may be another clock than the one of `TransactTime`, so a fill that only this lag puts after the import is booked and halts its book ([470](bug-470-reply-lag-doubles-fill.md)). A lag that would put a fill into the future is ignored. The time of a report's arrival was rejected as evidence, because it includes the delay.

**Still open.** A fill during the import or within about 1 s after it; the trade processor's fill of an earlier order; and a venue whose `TransactTime` alone is behind, without a granted order. There the same report, at the same moment, could be a delayed one that the file includes, so no rule is right for both. Halting on each was rejected: every import beside trailing reports would need an operator. `booksFillOfOtherTraderIfOnlyItsTransactTimeIsBehind` is expected to fail.

**Cost.** As in 204. A statement has one more update for each book.

**Test.** `TradeTimesTest.booksReportedFillAndItsBustIfVenueClockIsBehind`, `booksFillOfEarlierOrderIfAcknowledgementHasShownClockToBeBehind`, `booksFillOfOtherTraderIfReplyHasShownLagThatFitsIt`; `GatewayStatementTest.booksOtherTradersFillAfterImportIfVenueClockIsBehind`.
On real processes with a venue 30 s behind, the position had been 100 for 900.
