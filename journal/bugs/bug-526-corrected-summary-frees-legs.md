# Bugs 526 and 527: a spread's summary freed legs that were not booked

**Found by.** Independent, model-run testing.

**Symptom.** 526: a spread's trade was corrected from 10 to 60, the summary first. Until the legs' corrections arrived, another order took their headroom: 150 of a position limit of 100.
527: a venue busted both legs of a trade and booked them again. The order's next summary counted as complete at once, and 140 of 100 were granted.

**Cause.** `SpreadLegs` compares the totals of an order's summaries with those of its legs. It counted only trades, while a correction lowers the open quantity too. And legs may precede their summary, so those that were booked again were credited to the next one.

**Fix.** A correction that adds a quantity counts as a trade of that quantity, for a summary and for a leg. Unless a summary awaits its legs, the totals are discarded when they may hold legs that have no summary:
- at each summary, while the venue has lowered more legs than its lowered summaries account for;
- if they are complete, at the first live report after a statement has booked a leg, because a statement may omit summaries;
- if they are complete, at a summary that follows the last trade by over 5 s.

My first fix of 527 discarded complete totals that were over 5 s old. Further testing showed that each trade renews that time, so the surplus lasted while the order traded (647).
My second fix replaced that rule by a flag for any busted leg, and caused two bugs, which the next test of it found.
680: a venue that reports legs first busted a whole trade, and each later trade left the book unreconciled. The flag is now a count, which a busted summary lowers again.
681: the time rule had also covered a statement that books a lost trade's legs while the order trades, and so does not settle it. Without it, 10 were granted past a position limit.
I had deleted the rule's test with the rule. A second reader noticed that, too.
682: one leg was busted and booked again. The totals were then incomplete, so they were kept, and that leg completed the next trade: 110 of 100 were granted.
Keeping the deficit of the busted legs across the statement would be exact. But a venue that busts legs without their summary would then leave each later trade of the order incomplete. It was not built.

**Cost.** After a bust of legs without their summary, legs that precede their summary leave it reserved until the next statement.

**Test.** `SpreadOrderTest.correctedSummaryStaysReservedUntilItsLegsAreCorrected`, `legsThatAreBookedAgainCompleteNoLaterSummary`, `oneLegThatIsBookedAgainCompletesNoLaterSummary`, `legsWithoutSummaryDoNotCompleteLaterTrade`, `listedLegsWithoutSummaryDoNotCompleteLaterTrade` and `legsPrecedeSummaryAfterBustOfWholeTrade`. The testers' scripts pass on real processes. After the fixes of 680 to 682, three seeds of the tester's random spreads granted nothing in 3,338 probes. The next test found [720 to 722](bug-720-surplus-legs-after-leading-summary.md).
