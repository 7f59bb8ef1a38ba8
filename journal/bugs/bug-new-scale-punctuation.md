# A scale was ignored if its punctuation or word order differed

- **Found by:** independent model-run testing of the commands ("Limits: USD [m]"), and generated titles of that kind.
- **Symptom:** "Limits: USD {m}", "Limits [M]", "Limits: M USD", "Limits [000]" and a row of units above the header passed with unscaled
  figures. So did "All amounts in thousands" in a cell beside the header, and "Limits [USD], prices [EUR]".
- **Cause:** Each pattern listed the punctuation that it allowed, and an abbreviation counted only after a currency.
  [The first fix](bug-new-scale-after-currency.md) added one bracket to one list. The title of an empty column was never read.
- **Fix:** Brackets, dashes, apostrophes and spaces are normalized before the patterns run. `ScaleAbbreviations` judges an abbreviation by the
  adjacent words, whatever is between them. An unknown column title that begins like a note gets the same check.
- **Measured:** Of 1,576 generated titles with a scale, 1,224 passed before, and none does now.
  Of 4,368 generated titles without one, chosen to resemble a scale, 168 were refused before, and 354 are now.
- **Failed attempt:** The first version refused 672 of those, such as "Risk limits - M Smith" and "Closing prices: B-shares".
- **Missed at first:** Independent model-run testing of this fix loaded "Limits per book: M USD" and "Limits 08.01.27 k EUR", which passed for a label
  and for part of a number. "per", "by", a colon before a currency, and a date now exclude those readings. That first knew only
  abbreviated months, and passed "January 8 k EUR".
- **Cost:** Titles that can be read both ways, such as "Limits - MM", "Desk [M]" and "Book [1000]", are refused, with the word.
  A scale in free text [still passes](bug-035-misread-files.md), and so does one in the values of an ignored column such as `Notes`.
- **Test:** `PositionReaderTest.refusesScaleWithAnyPunctuation`, `refusesScaleBesideHeader`, `refusesSecondCurrencyOrMinorUnitAboveHeader`;
  `readsFileBelowTitleWithInitialsOrLabels` has the ordinary titles.
