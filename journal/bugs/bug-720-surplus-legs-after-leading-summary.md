# Bugs 720 to 722: surplus legs completed every later summary

**Found by** independent, model-run testing of the fixes of [680 to 682](bug-526-corrected-summary-frees-legs.md).

**How it showed.** A spread held a whole position limit, and traded every 2 s. Between each summary and its legs, another order of 10 was granted, in 5 of 5 trades.

| Bug | Source of the surplus |
| --- | --- |
| 720 | A trade was lowered: its summary by a correction, its legs by a bust and a new trade. The count of busted legs netted to 0. |
| 721 | A disconnection lost a trade. The statement listed its legs, which completed a later, live summary. That one's own legs were then the surplus. |
| 722 | A statement released a summary whose legs were over 5 s late, and they arrived afterwards. |

**Cause.** Legs may precede their summary, so unmatched legs are credited to the next one. Each earlier fix named one source of unmatched legs, and there are more.

**Fix.** Two facts that do not depend on the source:
- The order's row remembers that a summary has preceded all its legs. Only then can a surplus do harm.
- A summary's `CumQty` shows whether the totals cover the order's whole history. Any lost, lowered or released summary makes it differ from the sum.

If both hold, no earlier leg counts for a live summary. And once a live summary's `CumQty` has shown that earlier ones were lost, a statement's legs up to its time do not count for an awaited summary.

| Option | Result, by reasoning |
| --- | --- |
| Never credit earlier legs | At a venue that reports legs first, each trade stays reserved until a statement. |
| The first fact alone | The same in plain use, at a venue that uses both orders. |
| Compare each leg's net quantity with `CumQty`, and never discard totals | Exact, but only where the ratios are known. Other traders' spreads often have none, so the other rules would stay, and each permanent deficit needs a way to be forgiven. |
| Pair the reports by `TransactTime` | Nothing makes a trade's times equal, and any tolerance hides the surplus of a busy order. |

The three earlier rules stay. They cover an order whose first trade is the disturbed one, so that no summary has led yet.

**Bug 800.** The first form of this fix still discarded balanced totals after 5 idle seconds and at each statement, so they never matched `CumQty` again. At a venue that uses both orders for one spread, a filled order then stayed reserved,
or its book refused orders, without any fault. The next test found that. Balanced totals now stay.
At first they did only once a summary had led, so an order whose first trade had its legs first, and whose others were over 5 s apart, never showed that (864).

**Bug 803.** It also took any summary without legs for a leading one. A disconnection that lost a trade's legs then marked a venue that reports legs first, and its book refused 14 or 21 of 21 orders. Ignoring every summary of a suspended source brought 720 back for an order whose first trade was resent (863).
Such a summary now counts, until a statement brings a leg that the order lacked.

**Bug 805.** It skipped only listed legs that were strictly older than the awaited summary. With times in whole seconds, 721 remained. Skipping equal times after every summary would have delayed each statement that brings a summary's own legs, so it takes a gap in `CumQty`.

**Still open.** 720 remains for an order whose only trade came by a statement, because no live summary has led yet: 5 of 5 orders were granted.
I tried to let only a summary's bust, and not its correction, cancel the count of lowered legs. That passed the open bug's test, and failed `legsPrecedeSummaryAfterTradeIsLoweredAndBookedAgain`: it is bug 680 for each lowered trade of a venue that reports legs first.
Learning the order of reports for each source instead of each order would cover most such orders, and was not built. `listedLegsThatAreBookedAgainAfterLoweredSummaryCompleteNoLaterSummary` is expected to fail.

**Cost.** 10 bytes in the row, which now outlasts a statement. At such a venue, after a lost report or a lowered trade of the order, legs that precede their summary leave it reserved until the next statement.

**Test.** In `SpreadOrderTest`: `legsThatAreBookedAgainAfterLoweredSummaryCompleteNoLaterSummary`, `legsOfReleasedSummaryCompleteNoLaterSummary`, `legsOfLostSummaryCompleteNoLaterSummary`, `summaryOfSuspendedSourceLeadsIfStatementBringsNoLeg`, `summaryAfterIdlePeriodLeadsAlthoughEarlierLegsCameFirst` and `listedLegsOfEarlierTradeCompleteNoPendingSummary`.
`legsMayPrecedeSummaryAfterFollowingOneWhileNoReportIsLost` and `legsStillPrecedeSummariesAfterStatement` guard the cost, with `legsStillPrecedeSummariesAfterLossOfOneTradesLegs`. The testers' scripts pass on real processes.
