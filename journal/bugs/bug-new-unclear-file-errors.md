# Some refusals of position files did not name their cause

- **Found by:** importing 172 generated variants of three files, as people and spreadsheets write them. None gave other totals.
- **Symptom:** A row of units gave "book is empty" or the advice to write 0. A row with only a book gave "instrument is empty", and
  full-width digits "is not a number". The flag `1.0`, which data frame libraries write, was refused.
- **Cause:** These forms had no message of their own, and flags were compared as text.
- **Fix:** Each has a message with its cause, and a flag may be any number that equals 0 or 1.
- **Rejected:** Accepting `9.925E+01`. A spreadsheet's scientific format rounds without a trace, and the refusal says so.
- **Cost:** None.
- **Test:** `ColumnMeaningTest.refusesByCause`, `readsFlagWithDecimalPoint`.
