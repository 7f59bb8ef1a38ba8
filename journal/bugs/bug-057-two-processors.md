# Bug 57: two processors booked one execution id

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A report and the trade processor gave 80 for 40, and two busts -40 for 0.

**Cause.** The report processor wrote no row that the others read, and missed their later busts.

**Fix.** `TradeMirror` keeps the row of `risk.trades` in step with the report's. The row names its report, because a venue may use the
id again. The first version still booked a trade twice after its bust had come first; the test's case `BtT` showed that. See also
[N27](bug-new-trade-without-order-booked-again.md).

**Cost.** One more row for each trade.

**Test.** `ReportProcessorTest.booksExecutionOnceThroughAnyProcessors`.
