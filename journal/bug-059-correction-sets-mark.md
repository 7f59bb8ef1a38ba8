# Bug 59: the correction of an old trade restored its price as the mark

**Found by** independent model-run testing of the untried leads.

**How it showed.** The exposure was 4,890 for 9,780, and an order passed the limit.

**Cause.** A correction was booked like a new trade.

**Fix.** It replaces the mark only if its trade was the position's last change and set that mark. It renews no age.

**Cost.** Each report row has a price and a sequence.

**Test.** `ReportProcessorTest.correctionReplacesOnlyMarkOfItsOwnTrade`.
