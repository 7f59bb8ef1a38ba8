# An import ignored the scale "in CHF 1'000"

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** Below "in CHF 1'000" or "in 1 000 EUR", the figures were loaded 1,000 times too small.
- **Cause:** `HeaderCheck` knew neither an apostrophe nor a space in that number, nor a currency before it.
- **Fix:** After "in" or a parenthesis, a power of 1,000 is refused with any digit grouping, alone or beside a currency.
- **Rejected:** Refusing every such amount, which would refuse "Positions above CHF 1'000".
- **Failed attempt:** The first pattern took "top 1000" and "all 1000" for currencies, and refused longer text in parentheses.
- **Cost:** "Positions above threshold (USD 1,000,000)" reads like a scale, and is now refused.
- **What remains:** "CHF 1'000" without "in", "in CHF 1'000.00", "in CHF 1'000 Positions", and the spellings "Fr.", "US$" and "Swiss francs" still pass.
  "Desk 7 M EUR" passes, because it equally states an amount of 7 million. It is free text, as in [bug 35](bug-035-misread-files.md).
- **Test:** `PositionReaderTest.refusesScaleAboveHeader`, `readsFileBelowTitleWithoutScale`; `refusesCurrencyMultipleWithoutPreposition` is expected to fail.
