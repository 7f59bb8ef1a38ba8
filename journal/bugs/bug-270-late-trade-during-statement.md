# Bug 270: a late-reported trade during a statement left the book unreconciled for good

**Found by.** Independent, model-run testing.

**Symptom.** Every later statement "omitted" a trade whose time preceded its start.

**Cause.** The trade lowered the cursor, and the running statement's completion overwrote it.

**Fix.** The source keeps the earliest time of the live trades since the begin, and the new cursor does not exceed it.

**Cost.** None.

**Test.** `StatementCheckTest.nextStatementListsTradeThatWasReportedLateDuringThisOne`.
