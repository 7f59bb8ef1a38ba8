# Bug 147: after the upgrade, an `--overwrite` that `f4c13b4` had completed undid fills

**Found by** independent model-run testing of the operator's commands.

**How it showed.** The same file and name undid the fills of 30 of 30 books.

**Cause.** That version stored no digest, so every file looked new.

**Fix.** Such a completion counts for any file with the same number of positions, until another import completes that name.

**Cost.** The first overwrite under a reused name can be refused; another name works.

**Test.** `RepeatedImportTest.overwriteThatFormatVersionOneCompletedKeepsFill`.
