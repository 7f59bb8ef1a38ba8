# Bug 349: the first statement repeated a bust of release 0.2

**Found by.** Independent, model-run testing.

**Symptom.** Release 0.1 booked a trade, and 0.2 corrected it and busted it by the correction's id: 200 instead of 900.

**Cause.** The correction's row still counted as booked.

**Fix.** Such a bust cannot be told from a missed one, so the statement is refused.

**Cost.** The book waits for an import with `--as-of`.

**Test.** `BookUpgradeTest.refusesBustThatSecondReleaseMayHaveBooked`.
