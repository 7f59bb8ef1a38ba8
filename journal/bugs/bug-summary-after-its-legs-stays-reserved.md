# A summary stayed reserved if its legs had preceded its order

**Found by.** A checked load on real processes, in 1 of 400 comparisons of one run.

**Symptom.** A reconciled book reserved 20 of a spread that was filled.

**Cause.** The order's acknowledgement was lost, so its first legs counted for no order. Its summary then waited for them. It arrived during the statement, which therefore skipped the order, and only a leg starts the timeout.

**Fix.** A statement starts that timeout for every summary that lacks a leg, and the next one releases it.

**Cost.** Up to 5 s and one statement.

**Test.** `StatementCheckTest.summaryWhoseLegsPrecededItsOrderDoesNotStayReserved`.
