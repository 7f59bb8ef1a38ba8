# Bug 59: the correction of an old trade restored its price as the mark

**Found by** independent model-run testing of the untried leads.

**How it showed.** The exposure was 4,890 for 9,780, and an order passed the limit.

**Cause.** A correction was booked like a new trade.

**Fix.** The position stores the update that set its mark, and a correction replaces only the mark of its own trade. It renews no age.

**Failed attempt.** The first fix caused [N24](bug-new-bust-hides-source-of-mark.md).

**Cost.** Each report row has a sequence, and each position 8 more bytes.

**Test.** `ReportProcessorTest.correctionReplacesOnlyMarkOfItsOwnTrade`, `correctionReplacesMarkOfItsTradeAfterBustOfAnother`.
