# Bug 325: a halt before the first limit was lost

**Found by.** Independent, model-run testing.

**Symptom.** Two sessions reported one trade in a book without a limit. It later traded with the doubled position.

**Cause.** The halt is a flag of the limit row.

**Fix.** `BookRows.haltBook` stores it in a row of its own, and the first limit applies it.

**Cost.** None.

**Test.** `StatementCheckTest.firstLimitHaltsBookInWhichTwoSourcesHaveReportedOneTrade`.
