# Bug 36: a repeated import replaced a newer tick

**Found by** independent model-run testing of the operator's commands.

**How it showed.** A tick of 25 arrived after an import was killed. The repetition, 62 s later, set the file's 10.

**Cause.** A position that only ticks have written kept a tick of the last minute, counted from the repetition.

**Fix.** The name's row records when its file was confirmed, and the loads count the minute from then.

**Cost.** One more argument.

**Test.** `ValuationTest.resumedImportKeepsTickThatFollowedItsFirstRun`.
