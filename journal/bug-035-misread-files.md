# Bug 35: scale notes were ignored, and a file cut within a row was loaded

**Found by** independent model-run testing of the operator's commands.

**How it showed.** Seven titles such as "Limits in EUR million" passed with unscaled totals. An export cut in its last row loaded
a mark of 12 for 1234.5.

**Cause.** A singular scale word counted only directly after "in", and a short row counted as one that omits optional fields.

**Fix.** Scale words count anywhere above the header, as do a currency with the prefix T, k or M. A last row that is shorter than
the one before it needs a line end.

A second round of testing found ten more spellings, such as "in '000", "(k)", "x100" and "per 100"; they are refused too. Free text
cannot be listed completely, so the printed totals remain the last check.

**Other options.** Refusing every short row would refuse typed files that give the limit only on a book's first row.

**Cost.** A title such as "Million Dollar Desk" is refused, with the word. A cut at a row's end, or within the last field, cannot
be told from a complete file; the printed totals show it.

**Test.** `PositionReaderTest.refusesScaleAboveHeader`, `refusesFileThatEndsWithinRow`; `ColumnMeaningTest`.
