# Bug 591: pending drop copies blocked the renewals of a book with many sources

**Found by** independent, model-run reading.

**How it showed.** On three members, a book had 20 sources and 128 overdue copies of corrections. A renewal of its lease was rejected with `one update may access at most 4096 rows`.

**Cause.** One update compared 128 copies with every source, and a comparison accesses up to 6 rows.

**Fix.** An update makes at most 512 comparisons. The same run now suspends the sources, and names a copy.

**Cost.** With over 4 sources, settled copies take more renewals to delete.

**Test.** `PendingCopiesTest.copiesAreComparedWithManySourcesWithinTheRowsOfOneUpdate`. `InMemoryBook` now checks the limit in every applied update.
