# Bug 217: a session overwrote the orders of a session whose name extends its own

**Found by.** Independent, model-run testing.

**Symptom.** Sessions `VENUE` and `VENUE/SUB` traded one book. After a statement of the first, 17,000 worked under a limit of 10,000.

**Cause.** Five places took an order for a source's if its id had the prefix. Only the statement asked for the longest name.

**Fix.** `BookSources.findOwner` is the only rule. It looks up each prefix that ends at a separator, so the client and the processors share it without listing the sources. A report on another source's order is refused.

**Cost.** One row lookup for each further separator in an id; ordinary ids have none.

**Test.** `StatementCheckTest.sourceCannotReportOrderOfSourceWithLongerName`; `CutoffAndStatementTest.ordersOfSourceWithLongerNameDoNotKeepSourceFromRetiring`.
