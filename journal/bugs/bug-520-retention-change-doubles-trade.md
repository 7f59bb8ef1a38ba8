# Bug 520: after a change of the retention, a statement booked an expired trade again

**Found by** independent, model-run testing, and by following a lead about `set-retention` and the windows of execution ids. It covers 551 (a shortening), 553 (a lengthening by a restart), and 525 and 547 (a reused id).

**How it showed.** A gateway had booked a sale of 100. `set-retention` changed 7 days to 10 s, the trade's row expired, and the next statement doubled the position and resumed the book.
Lengthening the retention after the expiry did the same. Separately, a fill's id outlived a shortened retention by up to 2.3 hours, so a new fill with that id was a duplicate.

**Cause.** The processors used the retention that their member had declared. What matters is the one in force, and the one under which a row has expired.

**Fix.** `TradeExpiry` gives the time from which every booked trade still has its row. It is the latest of three:

| Source | Covers | Alone, it misses |
| --- | --- | --- |
| `ProcessorContext.getRetention` | A shorter retention. The windows of ids follow it too. | Any lengthening |
| `ProcessorContext.getMinExpiredAgeMs`, from the partition's expired version and append history | Every earlier retention, also one that no update has seen | A restore, which starts new versions |
| A row of the book, with the retention at its sources' last step | A restore with a longer retention | A retention that was shortened and lengthened while no source ran |

An older trade without a row is `UNKNOWN_TRADE`, as it always was past the retention.

My first `getMinExpiredAgeMs` took the history's first point at or after the expired version. An idle partition expires its clock records, so that point can be the present, and every missed trade would have been refused. It takes the last earlier point.

**Cost.** The age can be a sixteenth too low, so a trade that was missed for 6.6 to 7 days may need an import. A fill has one more hash lookup.

**Remains.** A retention that is shortened and lengthened while no source runs, followed by a restore. Ids from before a shortening share their window's expiry, as [the manual](../../docs/guide/catalog.md) says.

**On real processes.** With a gateway and three members, the position stayed right after a shortening, a lengthening with a restart, and both in sequence. A reused id was booked 25 s after a shortening to 10 s. The scripts of all five numbers pass.

**Tests.** `TradeExpiryTest`; in `ExecutionIdRetentionTest`, `idsFollowRetentionThatOperatorHasShortened` and `processorLearnsAgeOfTradesThatEarlierRetentionHasExpired`.
`StatementTest.statementStartsAtCursorWhileTradesAreRetained` took a member's longer retention for proof that expired trades exist. It now sets each retention before the time passes.

**Bug 644.** Further testing found that the horizon was compared with the venue's time as reported. With a clock 30 s ahead, a trade that had just expired was booked again. The measured lead of the source's clock is now subtracted.
No lead is known for a source that has had no live report. The test is `TradeExpiryTest.tradeOfVenueWhoseClockIsAheadIsNotBookedTwice`.
