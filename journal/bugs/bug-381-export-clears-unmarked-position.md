# Bug 381: importing an export gave a mark to a position that had never had one

**Found by.** Independent, model-run testing of the fix of O38.

**Symptom.** After the import of its own export, a book traded beside a future that only a trade had priced, without its multiplier.

**Cause.** An import took every price for a mark, valid or not, and `mark_invalid` does not tell a trade's price from an expired mark.

**Fix.** An invalid price that repeats the stored trade's changes nothing. The column `unmarked` carries the state to another cluster. Treating every invalid price so would have stopped each book with an expired mark.

**Cost.** One more column in an export that has such a position.

**Test.** `ExportStateTest.positionThatOnlyTradeHasPricedStaysUnmarkedInEachCluster`.
