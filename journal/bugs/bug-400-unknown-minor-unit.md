# Bug 400: an unknown spelling of a hundredth took the rate of its whole currency

**Found by.** Independent, model-run testing of the fix of bug 284, which caused it.

**Symptom.** A price in `USC` beside `FXRateToBase=1` loaded at 100 times its value.

**Cause.** Any code counted as a currency if the file had a rate for it, and files give the whole unit's rate.

**Fix.** A column's rate for a code outside ISO 4217 is checked as one beside `GBp` is: it needs `--fx-rate`, or the cluster's rate within a factor of 10. A list of further spellings would miss the next one.

**Cost.** The first file with a currency such as `USDT` needs that option, unless it is an export.

**Test.** A row of `RealFileTest`.
