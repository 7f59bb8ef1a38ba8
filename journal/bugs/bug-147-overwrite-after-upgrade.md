# Bug 147: after the upgrade, an `--overwrite` that `f4c13b4` had completed undid fills

**Found by** independent model-run testing of the operator's commands.

**How it showed.** The same file and name undid the fills of 30 of 30 books.

**Cause.** That version stored no digest, so every file looked new.

**Fix.** Such a completion counts for any file with the same number of positions. At first it ended when another import
completed the name. Further testing showed that the advised export and import do just that, after which the overwrite undid the fills again.

**Cost.** An overwrite under a name that `f4c13b4` completed is refused whenever it has that number of positions; another name works.

**Test.** `RepeatedImportTest.overwriteThatFormatVersionOneCompletedKeepsFill`.
