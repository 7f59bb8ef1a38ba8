# Bug 40: orders from before the upgrade escaped the limit rules

**Found by** independent model-run testing of the operator's tools.

**How it showed.** A stored sell of 500 at 10 still counted 5,000 after a tick of 20. In a book that had filled an order of 9,000, `RESERVE
9000` passed a limit of 10,000.

**Cause.** Format version 1 has no totals for each instrument and no `hasOrders`, and a processor could not find a book's orders.

**Fix.** `OrderMigration` lists them with `ProcessorContext.forEachRow`, at the book's first tick or reservation, and builds the rows of
[bug 58](bug-058-mark-effect-not-reserved.md) for versions 1 and 2. An update migrates about 90 instruments; the rest of a larger book is
[valued in memory](bug-new-migration-exceeds-update-length.md) until further updates have finished it. A stored book counts as having had an order if it has an open one, or if its limit row has changed and
it has a row in `risk.trades`. A migration command was rejected: an embedded cluster that omits it would stay wrong. Counting the exposure
in every stored book was rejected, because it stops books that use the limit as a plain counter.

At first only `RESERVE` looked for those trades, so a book lost the evidence if they expired before its first applied `RESERVE`. Its first
tick or import now does so too. An export also reported `has_had_orders=0` for a stored book with an open order.

**Cost.** A stored order's limit price is [not always known](bug-new-stored-order-below-mark.md). The first tick, import or `RESERVE` of a stored book that has
traded visits the trade ids of its partition once. Each tick of a book without orders reads one more row; that was not timed.

**What remains has no fix.** On a three-member cluster of `f4c13b4`, two books got the limit 1,000 and 90 at 10. One then reserved an
order and closed it; the other reserved 5 and released it. Their limit, exposure and position rows were equal in every component, with
`sequence=2`, and neither had an order row. That version writes no other row for these calls, and compaction drops the log's history.
The manual requires `RESERVE 101` to fail in the first book and to apply in the second, so no function of the stored rows is right for both.

Refusing in both would stop, on the morning of the upgrade, every book whose limit is a plain counter below its exposure. So such a book
keeps the rule of `f4c13b4`, under which `RESERVE` checked only `used`, until its next order. An operator who knows better imports the book
with `has_had_orders=1`. The same holds if its trades had expired before its first tick or import.

**Test.** `OrderMigrationTest`, `BookStateTest`; `amountCountsExposureInStoredBookWhoseOnlyOrderWasCanceled` is expected to fail.
