# Bug 232: an option at one cent got the multiplier 1

**Found by.** Independent, model-run testing.

**Symptom.** One contract at 0.01 with the value `1` got the multiplier 1, for good. An order of 8,000,000 passed a limit of 100,000.

**Cause.** The first multiplier within one last digit of the value was taken, although a later one was exact.

**Fix.** An exact ratio comes first. A row that several multipliers fit is refused, unless it is a share. See [the decision](../decisions/terms-without-defaults.md).

**Cost.** An option whose price of a few cents is rounded may need `--multiplier`.

**Test.** Rows of `RealFileTest`.
