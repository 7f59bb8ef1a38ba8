# Bug 35: scale notes were ignored, and a file cut within a row was loaded

**Found by** independent model-run testing of the operator's commands.

**How it showed.** Seven titles such as "Limits in EUR million" passed with unscaled totals. An export cut in its last row loaded
a mark of 12 for 1234.5.

**Cause.** A singular scale word counted only directly after "in", and a short row counted as one that omits optional fields.

**Fix.** Scale words count anywhere above the header, as do a currency with the prefix T, k or M. A last row that is shorter than
the one before it needs a line end.

[N20](bug-new-further-scale-notes.md) had ten more spellings. A list of words can never be complete,
so the default is now reversed where the text says what the figures are stated in: after "Limits in" or "Prices per", anything but a currency
or a known neutral word is refused. So is a factor in any notation, such as `10^6` or "divide by".

A file without a final line end is compared with its own format. Its last field is refused if it is empty where every earlier row
has a value, or has fewer decimal places than a column that pads all others with zeros. That covers the amounts of an export of two rows or more.

**Other options.** Refusing every short row would refuse typed files that give the limit only on a book's first row. Comparing decimal places
without the padding would refuse the complete prices `101.25` and `99.5`. Requiring a limit wherever all earlier books have one refused
the complete files of `ImportExportTest`.

**Cost.** A title such as "Million Dollar Desk" or "Limits in London" is refused, with those words. So is a typed last price `3` below `2.50`
without a line end. A file without a final line end is parsed once more.

**What remains has no fix.** A file whose last field `5000` is cut to `50` has exactly the bytes of a complete file with `50` and no final
line end, which editors and spreadsheets write. A file that is cut at a row's end is likewise a complete, shorter file. Any reader gives both
the same result, so only refusing ordinary files, or requiring a trailer that no back office writes, would exclude them. Likewise, "Same
convention as the annual report" may state a scale that is not in the file at all. The printed totals are the check for these.

**Test.** `PositionReaderTest`, `ColumnMeaningTest`. `refusesFileThatEndsWithinWholeNumber` and `refusesScaleThatNamesNeitherFiguresNorFactor`
are expected to fail.
