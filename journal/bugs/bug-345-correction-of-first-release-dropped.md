# Bug 345: a new correction of a trade that release 0.1 had corrected was dropped

**Found by.** Independent, model-run testing.

**Symptom.** 100 instead of 820 in a book that kept trading.

**Cause.** That release stored a corrected trade as busted, and a correction of such a row was a duplicate.

**Fix.** One that follows the upgrade is an `UNKNOWN_TRADE`, as a bust already was.

**Cost.** The book waits for an import with `--as-of`.

**Test.** `BookUpgradeTest.newCorrectionOfTradeThatIsStoredAsBustedIsNotDropped`.
