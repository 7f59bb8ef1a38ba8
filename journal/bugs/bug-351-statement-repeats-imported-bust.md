# Bug 351: the first statement repeated an amendment that an earlier release's import included

**Found by.** Independent, model-run testing.

**Symptom.** 100 instead of 900.

**Cause.** Only unknown trades were compared with the time of the last import.

**Fix.** So is an amendment that would change a stored trade.

**Cost.** The book waits for an import with `--as-of`.

**Test.** `BookUpgradeTest.refusesBustThatEarlierImportMayInclude`.
