# Bug 55: a drop copy on a second session was booked again

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The position was -200 for -100.

**Cause.** Execution ids counted within a session.

**Fix.** `ReportCopies` stores a digest of each execution without its session. The first report changes the position, and each session
counts it in its own order. A match without `CopyMsgIndicator` halts the book. A setting that names one session for copies was
rejected, because its default would lose or double fills. The first version caused [N33](bug-new-drop-copy-with-next-trade-date.md).

**Cost.** One more row for each execution, for 7 days. A working order is reserved by each session that reports it.

**Test.** `GatewayIdentityTest.booksDropCopyOnSecondSessionOnce`.
