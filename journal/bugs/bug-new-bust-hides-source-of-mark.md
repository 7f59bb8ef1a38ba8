# Bug N24: after another trade's bust, a correction kept its trade's old price as the mark

**Found by** an independent model-run reading of the changed tests.

**How it showed.** After the bust of another trade, a correction from 2 to 9 left the exposure at 200 for 900.

**Cause.** The first fix of [bug 59](bug-059-correction-sets-mark.md) compared the position's `sequence`, which every write advances.
The comparison model had been narrowed to that code, so it agreed.

**Fix.** The position stores the update that set its mark.

**Cost.** 8 bytes for each position.

**Test.** `ReportProcessorTest.correctionReplacesMarkOfItsTradeAfterBustOfAnother`.
