# An order was granted between the busts of a spread's legs

- **Found by:** reading the [reconciliation](../decisions/reconciliation-check.md).
- **Symptom:** A spread has bought 100 and sold 100. After the bust of its buy alone the exposure is -100, so a buy of 1,001 fits a limit of 1,000. The second bust takes the book past it.
- **Cause:** `SpreadLegs` waited for the legs of trades only.
- **Fix:** A live bust of a leg, or a correction of its quantity, suspends its source. The statement has the venue's amendments of all legs, and applies while the book refuses orders. The suspension is named in `BookSuspension`, and each renewal asks for the statement.
- **Rejected:** Counting amendments for each leg, as for trades. A venue may amend one leg alone, the busts of two different trades have equal counts, and a statement deletes the row that holds the number of legs. Each case needs a timeout and then a statement anyway.
- **Cost:** One statement for each such amendment. A correction of a leg's price alone suspends nothing.
- **Assumes:** A statement has all amendments that the venue made together.
- **Test:** `ReportProcessorTest.grantsNothingBetweenAmendmentsOfLegs`, which failed for both types before the fix.
