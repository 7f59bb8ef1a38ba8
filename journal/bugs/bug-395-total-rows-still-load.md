# Bug 395: the fix of bug 230 missed four kinds of total

**Found by.** Independent, model-run testing of that fix.

**Symptom.** `--derive-prices` doubled the exposure for a total with a quantity above its rows, after a worthless position or for two books, and for the sum of 500 rounded rows.

**Cause.** A row with a quantity counted as a total only if it was the sum of the quantities above it in its own book. The tolerance did not grow with the number of rows.

**Fix.** In a file with prices, a row without one is checked as a row without a quantity is: by its label, and by the values above it, below it and of whole books. See [the decision](../decisions/terms-without-defaults.md).

**Cost.** In such a file, a fund with "Total" in its name needs its price.

**Test.** Rows of `RealFileTest`, and `refusesSumOfManyRoundedRows`.
