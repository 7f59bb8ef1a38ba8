# Four kinds of priced total were still loaded

**Found by** independent, model-run testing of the fix of 543.

**Symptom.** The exposure doubled for a one-word `Total` in each book, for `Subtotal`, for `Grand Total` beside a `price_decimal_places` column, and for a total of one position.

**Cause.** A label needed a space, the sum was compared only with a file of three rows or more, and that column was taken for an export's.

**Fix.** A new one-word name such as `Total` or `Subtotal` is refused. The tickers `TOTAL` and `SUM` are refused if they have the sum of their book's other quantities. Only `file_quantity` and `row_count` exempt a file.
Longer names such as `Total Market Fund` are not compared with their book, because two equal round quantities are common.

A later test still loaded a priced `TOTAL` of a part of its book, and one of absolute quantities. [Bug 230](bug-230-total-row-as-cash.md#subtotals-with-a-quantity-and-a-price) has their fix.

**Test.** Six rows of `RealFileTest.refusesByCause`.
