# Bug 59: the correction of an old trade restored its price as the mark

**Found by** independent model-run testing of the untried leads.

**How it showed.** The exposure was 4,890 for 9,780, and an order passed the limit.

**Cause.** A correction was booked like a new trade.

**Fix.** The position stores the update that set its mark, and a correction replaces only the mark of its own trade. It renews no age.

**Failed attempt.** The first fix compared the position's `sequence`, which every write advances. After the bust of another trade,
a correction from 2 to 9 left the exposure at 200 for 900. The comparison model had been narrowed to that code, so it agreed; an
independent reading of the changed tests found both.

**Cost.** Each report row has a sequence, and each position 8 more bytes.

**Test.** `ReportProcessorTest.correctionReplacesOnlyMarkOfItsOwnTrade`, `correctionReplacesMarkOfItsTradeAfterBustOfAnother`.
