# The limit of an interrupted correction outlived the next one

- **Found by:** review of the import, and independent model-run testing of the operator's tools.
- **Symptom:** A correction with a mistyped limit of 500,000 was interrupted. The next one, with the original 5,000 and another change,
  exited with 0 and left 500,000 in force.
- **Cause:** A name's limit was recorded only by the load that confirms a book, which follows all corrections. The 5,000 therefore counted as
  unchanged between the files, and the 500,000 as an operator's own.
- **Fix:** The update that sets a limit also records it.
- **Variant:** A book that the name's latest file omitted kept the record of an older file. A correction that added it with that limit
  exited with 0 and set nothing. An import now clears the record of each book for which it has no limit, unless it only repeats the
  completed positions without any limits.
- **Cost:** One more update for each book without a limit, if the name has had an earlier run.
- **Test:** `RepeatedImportTest.correctedLimitReplacesLimitOfInterruptedCorrection`, `correctionSetsLimitThatOnlyOlderFileOfNameHad`.
