# Bug 219: a plain partial import replaced the cutoffs of other positions

**Found by.** Independent, model-run testing.

**Symptom.** A position of 10 as of an hour ago, with 900 bought since, stayed 10 after a plain `--partial` import of another instrument.

**Cause.** The import took a book without a cutoff of its own for new. Setting one advanced the epoch, which voids those of its positions.

**Fix.** A partial file sets only its positions' cutoffs. A whole file without `--as-of` keeps the epoch, and statements start at the earliest cutoff of the book.
The first version still lost the fill on real processes, because the morning's import of the cluster's own export counted as a whole file. Such an export now gives no book a cutoff. See [the decision](../decisions/cutoff-of-a-position.md).

**Cost.** A book that only partial files have loaded has no cutoff, so its first statement lists all of the venue's trades, and books those of unlisted instruments.

**Test.** `PositionCutoffTest.plainPartialImportSetsOnlyCutoffsOfItsPositions`, `plainImportOfWholeBookKeepsEarlierCutoffOfPosition`, `ownExportGivesBookNoCutoff`.
