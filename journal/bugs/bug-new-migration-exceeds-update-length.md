# After an upgrade, a long ladder of orders stopped its book for good

**Found by** independent model-run testing of the operator's tools.

**How it showed.** With 2,100 stored orders at different prices in one instrument, the book rejected ticks, orders, and the fills
and closes of those orders.

**Cause.** The fix of [bug 40](bug-040-orders-before-upgrade.md) bounded the instruments of an update, but always wrote one of them
whole. At 24 bytes for each level, that passed the 48 KB of an update.

**Fix.** An update stores at most 676 levels of an instrument, and `OrderTotals.partlyMigrated` says that more remain. The missing
levels are the orders' quantities minus the stored levels, so no cursor can get out of step with fills and closes. A change of an
order first stores that order's level.

That first fix refused reservations as `UNRECONCILED` until ticks had finished the book. A rejection discards its writes, so a book
without ticks never finished. Now a reservation values the remaining orders in memory, and each granted one migrates a further part.

**Other options.** Merging neighboring prices needs no flag, but a later close could not find its level.

**Cost.** An appended component. While an instrument is partly migrated, each change of its orders lists the book's orders. Until a book is
migrated, a reservation lists its orders and positions up to four times.

**Test.** `OrderMigrationTest.migratesLongLadderInUpdatesOfLegalLength`, `checksLimitOfLargeBookBeforeItIsMigrated`.
