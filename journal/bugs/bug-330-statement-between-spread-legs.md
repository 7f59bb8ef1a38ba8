# Bug 330: a statement between a spread's legs resumed the book with one leg

**Found by.** Independent, model-run testing.

**Symptom.** A buy of 17,000 was granted under a limit of 10,000.

**Cause.** Each statement stopped the wait for legs.

**Fix.** It does so only 5 s after the first statement that found a leg missing. The recent legs of an order that the grid does not know are counted in a row without a quantity.

**Cost.** Up to 5 s and one more statement, if the counts of a recently traded spread differ.

**Test.** `StatementCheckTest.statementBetweenLegsLeavesBookUnreconciledUntilTimeout`.
