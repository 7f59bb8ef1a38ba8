# Bug O24: a fill was dropped if the venue's clock was behind a cutoff

**Found by.** The project's own reading; independent, model-run testing listed it as open.

**Symptom.** After `import --as-of now`, a fill stamped before the cutoff changed its order and no position.

**Cause.** The cutoff is on the cluster's clock, and the fill on the venue's.

**Fix.** The rule of [204](bug-204-trade-contradicts-order.md) books it if its order was granted after the cutoff.

**Cost.** As in 204.

**Test.** `TradeTimesTest.booksReportedFillAndItsBustIfVenueClockIsBehind`.
