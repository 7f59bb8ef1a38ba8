# Bug 37: in a restored book, `RESERVE` ignored the exposure

**Found by** independent model-run testing of earlier leads.

**How it showed.** A reservation of 9,000 that the original refused was granted after an export and an import.

**Cause.** The file lacked the book's `hasOrders`.

**Fix.** The column `has_had_orders` restores it. An older export with open orders or executions counts as having had orders.

**Cost.** One more column.

**Test.** `RepeatedImportTest.restoredBookCountsItsExposureAgainstReservation`.
