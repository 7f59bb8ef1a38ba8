# Bug 40: orders from before the upgrade escaped the limit rules

**Found by** independent model-run testing of the operator's tools.

**How it showed.** A stored sell of 500 at 10 still counted 5,000 after a tick of 20. In a book that had filled an order of 9,000, `RESERVE
9000` passed a limit of 10,000.

**Cause.** Format version 1 has no totals for each instrument and no `hasOrders`, and a processor could not find a book's orders.

**Fix.** `OrderMigration` lists them with `ProcessorContext.forEachRow`, at the book's first tick or reservation, and builds the rows of
[bug 58](bug-058-mark-effect-not-reserved.md) for versions 1 and 2. An update migrates about 90 instruments; a larger book is `UNRECONCILED`
until a few ticks have finished it. A stored book counts as having had an order if it has an open one, or if its limit row has changed and
it has a row in `risk.trades`. A migration command was rejected: an embedded cluster that omits it would stay wrong. Counting the exposure
in every stored book was rejected, because it stops books that use the limit as a plain counter.

**Cost.** Version 1 left no trace of an order that was canceled unfilled, or whose trades have passed their retention by the first
`RESERVE`. Such a book counts its exposure from its next order on. A stored order's limit price is taken to be its reserved price. The first
`RESERVE` of a stored book that has traded visits the trade ids of its partition once.

**Test.** `OrderMigrationTest`; `amountCountsExposureInStoredBookWhoseOnlyOrderWasCanceled` is expected to fail.
