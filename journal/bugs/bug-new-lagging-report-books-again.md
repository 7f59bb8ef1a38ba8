# Reports that lagged the trade processor booked an execution twice

**Found by** independent model-run testing of the clients and the gateway.

**How it showed.** The trade processor booked an order's second fill, and then the reports of both fills arrived: 100 for 70. The
book became unreconciled.

**Cause.** A report that raises its order's total counted as a new trade, because a venue may reuse an id. But the earlier report
had just lowered that total. The fix of [bug 57](bug-057-two-processors.md) had covered only trades without an order.

**Fix.** The trade processor stores a hash of the order's id. A report with the same execution id, quantity and order changes only
the order's totals. If it was another trade after all, those totals leave the book unreconciled.

**Other options.** Rejecting the report as a duplicate would have kept the lowered total, and the book unreconciled for good.

**Cost.** 4 bytes for each trade id. Trades that an earlier version stored have no hash, and keep the old rule until they expire.

**Test.** `ReportProcessorTest.laggingReportsDoNotBookTradeOfTheirOrderAgain`, `laggingReportsDoNotRepeatTradesAndBust`.
