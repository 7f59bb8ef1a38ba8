# Bug 347: the first statement doubled an earlier release's imported positions

**Found by.** Independent, model-run testing.

**Symptom.** The book had no trade, and either an exposure of 0 or no limit yet.

**Cause.** Neither counted as having had an import.

**Fix.** Every upgraded book with an exposure row counts, and so does a loaded quantity without a cutoff.

**Cost.** Such a book needs the import with `--as-of` if its venue has traded before the first logon.

**Test.** `BookUpgradeTest.refusesTradeThatImportOfUntradedBookMayInclude`.
