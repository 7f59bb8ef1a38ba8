# A completed `--overwrite` undid fills when it was repeated with `--ignore-column`

**Found by** independent model-run testing of the operator's commands.

**How it showed.** The refused repetition advised that option. With it, the quantity went back from 500 to 100.

**Cause.** The file's digest covered the ignored columns, and depended on the row order.

**Fix.** Completions are recorded under a digest of the positions alone, in any order.

**Cost.** It refused [corrected limits](bug-new-corrected-limit-not-loaded.md) at first.

**Test.** `RepeatedImportTest.completedOverwriteKeepsFillWithOtherRowOrderOrIgnoredColumn`.
