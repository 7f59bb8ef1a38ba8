# Bugs 526 and 527: a spread's summary freed legs that were not booked

**Found by.** Independent, model-run testing.

**Symptom.** 526: a spread's trade was corrected from 10 to 60, the summary first. Until the legs' corrections arrived, another order took their headroom: 150 of a position limit of 100.
527: a venue busted both legs of a trade and booked them again. The order's next summary counted as complete at once, and 140 of 100 were granted.

**Cause.** `SpreadLegs` compares the totals of an order's summaries with those of its legs. It counted only trades, while a correction lowers the open quantity too. And legs may precede their summary, so those that were booked again were credited to the next one.

**Fix.** A correction that adds a quantity counts as a trade of that quantity, for a summary and for a leg. Once a venue has lowered a leg of an order, each of its summaries starts new totals, unless the earlier ones are incomplete.

My first fix of 527 discarded complete totals that were over 5 s old. Further testing showed that each trade renews that time, so the surplus lasted while the order traded (647).
Keeping the deficit of the busted legs across the statement would be exact. But a venue that busts legs without their summary would then leave each later trade of the order incomplete. It was not built.

**Cost.** After such a bust, legs that precede their summary leave it reserved until the next statement.

**Test.** `SpreadOrderTest.correctedSummaryStaysReservedUntilItsLegsAreCorrected` and `legsThatAreBookedAgainCompleteNoLaterSummary`. The tester's scripts pass on real processes, for a book and for a desk.
