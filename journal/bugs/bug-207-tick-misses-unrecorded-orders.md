# Bug 207: a tick does not revalue unrecorded orders

**Found by** independent, model-run testing.

**How it showed.** A holder accepted a buy of 620 at 100 and was killed before the record. The mark rose to 110. Other orders then took the book to 1,005,700, with a limit of 1,000,000.

**Cause.** An allowance counted as a fixed amount, although the orders that it covers are quantities.

**Fix.** A book's allowances count at their amount times the largest rise of a mark or FX rate that their unrecorded orders can have had. See [silent-allowances.md](../decisions/silent-allowances.md).

**Cost.** A rising tick looks up the book's controls. If the book has allowances, it may also write a replicas-only row and the controls. While one holder is silent, the book's live
allowances count with the same rise, and are smaller by it.

**Test.** `AllowanceProcessorsTest.silentAllowanceCountsWithLargestRiseOfAnyMark`, `silentAllowanceCountsWithRiseOfMarkAndRate`, `riseCountsUntilOrdersFromBeforeItAreRecorded` and
`releaseOfSilentAllowanceEndsItsRise`; `OrderRulePropertyTest`.
