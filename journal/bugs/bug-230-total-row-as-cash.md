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

**Test.** Four further rows of `RealFileTest`; `NamedImportTest.cashWithoutDescriptionNeedsTotalOnlyUntilItsNameIsRegistered`.

## Subtotals with a quantity and a price

A priced `TOTAL` was compared only with the signed sum of its whole book. One of a section, of absolute quantities or of several books loaded, and so did `Total Equities`.

**Fix.** `PricedSubtotalCheck` runs on a file that has passed every other check, unless `--total-quantity` or `--total-exposure` confirms it. It looks only at unregistered names, so a security needs that option at most once.

- A name with a word for a total is refused if its quantity or value is the signed or absolute sum of two or more rows directly above or below it, within its book or over whole books. For one row, both must be equal.
- A name that is only a category, such as `Equities` or `Total Bonds`, is refused at any figures. That covers most rows that are not adjacent.

The options were compared by reasoning, and only the last was built.

| Option | Result |
| --- | --- |
| Refuse each new name with such a word | It is the shortest rule, and needs no sum. But a fund's holdings with the ticker `SUM` or a `Total Market Fund` would need an operator at their first import, and fail each `--dry-run`, which reads no cluster. |
| Compare with every run of rows in the file | Signed prefix sums are a random walk, so among 2M rows some run has nearly any quantity. Runs therefore start within the book, or at the start of a book. |
| Refuse a name if any of its rows is a sum | A share that 2,000 books hold is a sum in some of them by chance. A total is one in nearly all, so half of the name's rows decide. |
| Ignore the label, and require both the quantity and the value | Three rows of 1, 2 and 3 at one price are ordinary positions. |
| A label and a sum, or a category | Chosen. It takes time in proportion to the rows, and reads none unless the file has such a name. |

**Two wrong guesses.** The first version also accepted a total row as that confirmation. One of 137 rewritten samples then loaded a subtotal, because its total row was the sum of the whole column.
And I had left the earlier comparison with the whole book, which also applies to registered names, as it was. It refused a generated file of 2M rows in which 2,000 books held `SUM`, for one book, and would on many days. It now needs a tenth of those books.

**Bug 824.** Independent, model-run testing then measured the false refusals: 5 of 10 long and short books of 200 round lots with the ticker `SUM`, and 1 of 10 long ones, although they had a correct total row.
Beside a total row, only the runs from an end of a book now count, as the first section of a report always is one. Without it, such a file needs the option once.
Requiring half of the books for the whole book's sum had let one pass beside two books with the ticker, which is why it is a tenth.

**Cost.** A new security whose round quantity is such a sum by chance needs `--total-quantity` once. `Total Return` is no label, because swaps with that name are new on many days.

**Still open.** Without a control total, these load:

- A priced subtotal with an arbitrary or registered label. `Alpha,300,10` below rows of 100 and 200 at 10 is byte for byte a file of three positions, so no fix exists that accepts that file.
- A label with a word for a total and no common category, such as `Total Alpha`, over rows that are not adjacent. Only the first option finds it.
- A subtotal whose label is a security's name in most other books, or that follows other rows of its book in a file whose total row includes it.
- With `--derive-prices`, a subtotal of rows that are not adjacent, with a quantity or a label of cash. It equals a position without a price.

`ImportedSubtotalTest.subtotalWithArbitraryLabelIsNoPosition` is expected to fail. It has the file of the earlier expected failure, with another label than `Equities`.

**Test.** `RealFileTest.refusesPricedTotalOfPartOfBook`, `readsTickerThatIsSumOfOneOfManyBooks`, 14 rows of its refusals and six of its valid files; `NamedImportTest.tickerWithSumOfAdjacentRowsNeedsTotalOnlyUntilItIsRegistered`.

## Bug 861

The fix of 744 let any total option confirm a labelled row. Two offsetting books with a `TOTAL` each then loaded with the true `--total-quantity 0`, because the subtotals cancel. A total of 0 now confirms nothing. `RealFileTest.refusesByCause` has the case.
