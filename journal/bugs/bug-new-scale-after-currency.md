# A scale after a currency was ignored, and so was a cut before a trailing minus sign

- **Found by:** review of the fix of [bug 35](bug-035-misread-files.md).
- **Symptom:** "Limits in USD B", "Limits in dollars m", "usd m" and 13 similar titles passed with unscaled figures. A file whose last
  field `100.00-` was cut to `100.00` loaded a long position for a short one.
- **Cause:** The check of a statement ended at its currency, and the list of abbreviations needed an upper-case code directly before
  them. The check for a cut looked only at decimal places.
- **Fix:** The word after a statement's currency must begin another phrase or a date. Abbreviations count after any spelling of a currency.
  If a column has a trailing sign and the file ends in it without one, the file needs a line end.
- **Wrong guess:** The report named "USD m", which was already refused.
- **Cost:** A title such as "Limits in USD London" is refused, with those words. A cut of a column's first trailing sign leaves a
  well-formed file, as in bug 35.
- **Test:** `PositionReaderTest.refusesScaleInAnyWordingThatNamesFiguresOrFactor`, `refusesLastFieldThatIsShorterThanFormatOfItsColumn`.
- **Follow-up:** Independent model-run testing showed that the fix refused ordinary titles: "Euro B desk", and "Amounts in USD" before
  "January 8 2027", "20270108", "EOD" or "Page 1". These pass again (`readsFileBelowTitleWithoutScale`), and "USD [m]" is now refused.
  "Positions EUR-B" stays refused, because it can mean billions.
