# Bug 346: after the upgrade, a bust reversed an outdated quantity

**Found by.** Independent, model-run testing.

**Symptom.** A correction was missed during the stop, and was in the upgrade's file. The bust reversed the quantity before it.

**Cause.** The rows of release 0.1 and 0.2 counted again after the first statement.

**Fix.** Once a position has a cutoff, a row that no report has touched is void for good. A statement's bust then reverses its own quantity.

**Cost.** A correction of such a trade waits for an import, as for any trade that only a file has.

**Test.** `BookUpgradeTest.bustAfterImportDoesNotReverseQuantityOfEarlierRelease`.
