# Bug 230: a total row was loaded as cash

**Found by.** Independent, model-run testing.

**Symptom.** With `--derive-prices`, the row `Account Total` became a position, which doubled the exposure.

**Cause.** Each value without a quantity was cash, and a total was known only by a few labels beside an empty price.

**Fix.** A dash counts as no price, and `Account Total` is a control total. `SubtotalCheck` refuses any other such row that has a total's label, or is the sum of the rows above or below it. See [the decision](../decisions/terms-without-defaults.md).

**Cost.** With `--derive-prices`, the reader keeps a sum for each row. A cash row that equals a sum by chance is refused until it has a quantity.

**Test.** Rows of `RealFileTest`.
