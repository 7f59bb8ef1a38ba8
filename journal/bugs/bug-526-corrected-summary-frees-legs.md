# Bugs 526 and 527: a spread's summary freed legs that were not booked

**Found by.** Independent, model-run testing.

**Symptom.** 526: a spread's trade was corrected from 10 to 60, the summary first. Until the legs' corrections arrived, another order took their headroom: 150 of a position limit of 100.
527: a venue busted both legs of a trade and booked them again. The order's next summary counted as complete at once, and 140 of 100 were granted.

**Cause.** `SpreadLegs` compares the totals of an order's summaries with those of its legs. It counted only trades, while a correction lowers the open quantity too. And legs may precede their summary, so those that were booked again were credited to the next one.

**Fix.** A correction that adds a quantity counts as a trade of that quantity, for a summary and for a leg. A summary starts new totals if the earlier ones were complete, and over 5 s old.

Keeping the deficit of the busted legs across the statement would be exact for 527. But a venue that busts legs without their summary would then leave each later trade of the order incomplete. It was not built.

**Still open.** If the next trade follows within 5 s of legs that were booked again, its legs are unreserved between its summary and their reports. No report tells those two cases apart. It is the README's row O27.

**Cost.** Legs that precede their summary by over 5 s leave it reserved until the next statement.

**Test.** `SpreadOrderTest.correctedSummaryStaysReservedUntilItsLegsAreCorrected` and `legsWithoutSummaryDoNotCompleteLaterTrade`. The tester's scripts pass on real processes, for a book and for a desk.
