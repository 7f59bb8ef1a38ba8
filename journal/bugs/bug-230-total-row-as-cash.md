# Bug 230: a total row was loaded as cash

**Found by.** Independent, model-run testing.

**Symptom.** With `--derive-prices`, the row `Account Total` became a position, which doubled the exposure.

**Cause.** Each value without a quantity was cash, and a total was known only by a few labels beside an empty price.

**Fix.** A dash counts as no price, and `Account Total` is a control total. `SubtotalCheck` refuses any other such row that has a total's label, or is the sum of the rows above or below it. See [the decision](../decisions/terms-without-defaults.md).

**Cost.** With `--derive-prices`, the reader keeps a sum for each row. A cash row that equals a sum by chance is refused until it has a quantity.

**Test.** Rows of `RealFileTest`.

## Subtotals of rows that are not adjacent

Such a row, such as `Equities` below shares and bonds in any order, still loaded as cash. So did one over several currencies. No sum can find it: with 30 rows, some subset matches nearly any value.
Cash is therefore no longer the default for a row without a quantity. It needs a word for cash in any of its fields, a currency's code where no column has currencies, a registered name, or a control total of the values.

| Option | Result |
| --- | --- |
| Try each subset in small books | Misses a sum over currencies, and would make the result depend on a book's size. |
| Sum the rows by each other column | The file need not have the column by which its producer has grouped. |
| Require the word alone | Rejected before, because funds and brokers have their own names. With the total and the registered name, such a row costs one option at its first import. |
| Require the same of each row without a price | Refuses the unpriced bonds and private holdings for which the option exists. |

**Still open.** Without a control total, such a subtotal passes if it has a quantity, and then equals a position without a price; or if it is labelled as cash. `ImportedSubtotalTest.subtotalWithQuantityOfRowsThatAreNotAdjacentIsNoPosition` is expected to fail.

**Test.** Four further rows of `RealFileTest`; `NamedImportTest.cashWithoutDescriptionNeedsTotalOnlyUntilItsNameIsRegistered`.
