# Bug 342: an import ignored an amendment that an earlier release had booked

**Found by.** Independent, model-run testing.

**Symptom.** With a cutoff between a trade and its bust, the position was 100 instead of 900.

**Cause.** The first statement logged the trade's last quantity at the trade's time, and nothing for the amendment.

**Fix.** It logs each such amendment with a quantity of 0, so that an import with a cutoff in between halts the book.

**Cost.** That halt.

**Test.** `BookUpgradeTest.importHaltsForBustThatEarlierReleaseBookedAfterCutoff`.
