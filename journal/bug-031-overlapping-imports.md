# Bug 31: overlapping imports undid fills, or completed a half-loaded name

**Found by** independent model-run testing of the operator's commands.

**How it showed.** A paused overwrite resumed after its repetition had completed, and undid 100 trades. With two files, the first
to end completed the name while the other was loading.

**Cause.** The command read the name's state once, and wrote it with unconditional puts.

**Fix.** The processor `risk.advance_import` gives the name to the latest run. A run checks its claim after the comparison,
between loads every 200 ms, and at the completion. One that loses its claim to another file after it has begun to load makes the
name incomplete again. Corrections cannot undo a fill since [bug 32](bug-032-correction-undoes-fill.md).

**Other options.** Refusing the second run instead would leave a name locked by a killed one.

**Cost.** One more processor. The claim is in one partition, so it does not fence the at most 256 loads that an overtaken run has
in flight. They can set marks or limits of its file, and if it is killed before its next check, the name stays complete.

**Test.** `RepeatedImportTest.overtakenOverwriteKeepsFillsAfterTheOthersCompletion`,
`overtakenImportLeavesNameOfOtherFileIncomplete`.
