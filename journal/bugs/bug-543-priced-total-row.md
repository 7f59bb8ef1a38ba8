# Bugs 543 and 544: a priced total became a position, and a short became a long

**Found by.** Independent, model-run testing.

**Symptom.** 543: `Grand Total,-200,550` and `AAPL Total,100,150,15000` were loaded, and doubled the exposure.
544: with `--derive-prices`, a quantity of 1,000 with a value of -150,000 became a long position at a mark of -150. Cash with the side `Short` became positive.

**Cause.** 543: a label counted only in a row without a price, because `TOTAL` and `SUM` are tickers. A spreadsheet sums the price column too.
544: a derived price took any sign, and a row without a quantity skipped the side.

**Fix.** `Grand Total` and `Account Total` are the total row with or without a price. A new name such as `AAPL Total` is refused, and so is any row with such a word whose quantity is the sum of all others.
A derived price must have the sign of the stated one, or be positive. The side applies to cash.

A priced subtotal whose label does not end in "Total", such as `Total Equities` beside other groups, still looked like a fund. [Bug 230](bug-230-total-row-as-cash.md#subtotals-with-a-quantity-and-a-price) has the later rule.

**Test.** Nine rows of `RealFileTest`. The tester's scripts pass on real processes.
