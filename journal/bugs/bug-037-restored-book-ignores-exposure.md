# Bug 37: in a restored book, `RESERVE` ignored the exposure

**Found by** independent model-run testing of earlier leads.

**How it showed.** A reservation of 9,000 that the original refused was granted after an export and an import.

**Cause.** The file lacked the book's `hasOrders`.

**Fix.** The column `has_had_orders` restores it. An older export with open orders or executions counts as having had orders.

Further testing found `has_had_orders=0` for a book of `f4c13b4` that [no update had migrated](bug-040-orders-before-upgrade.md) yet.
The export now submits that update itself.

**Cost.** One more column. An export makes one forwarded read for each traded book without orders, and fails if it cannot migrate a book.

**Test.** `RepeatedImportTest.restoredBookCountsItsExposureAgainstReservation`, `exportDetectsOrdersInBookOfFormatVersionOne`.
