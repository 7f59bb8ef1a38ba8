# Bug 806: a statement shows a spread's fill before its legs exist

**Found by** independent, model-run testing, in a first form of the script of [805](bug-720-surplus-legs-after-leading-summary.md). It is open.

**How it shows.** A summary is lost in a sequence gap. The statement lists the order with that fill, but no summary, and the venue executes the legs 4 s later. The book resumes without them, and granted 27 orders past a position limit until they arrived.

**Cause.** The listed order lowers the reservation. Only a summary keeps a filled quantity reserved for its legs.

**A failed attempt.** A listed order's unbooked quantity counted as a summary, if its legs were declared. That passed the open bug's test, and failed `statementsWithoutSummariesResumeTradingSpread`:
after an ordinary reconnection, an earlier statement had booked the lost legs, and a live trade had discarded their totals. The book would then refuse orders [while the spread trades](bug-727-busy-spread-postpones-statement.md).

Totals of each leg's net quantity for the order's whole life would tell the two apart. That replaces `SpreadLegs`, and was not built.

**Test.** `SpreadOrderTest.statementShowsFillOfLostSummaryBeforeItsLegs` is expected to fail.
