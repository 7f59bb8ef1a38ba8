# Bug 472: drop copies kept a long statement from completing

**Found by.** Independent, model-run testing of the fix of [333](bug-333-restart-forgets-drop-copy.md). By reading, the gateway's earlier check had the same rule.

**Symptom.** After a reconnection with 12,000 fills since the last statement, the book did not resume while one fill a second continued: 12 stale statements in 60 s.

**Cause.** Live reports wait while a statement is applied. After 2 s their copies were overdue, which suspended all sources and voided that statement. The cursor never advanced.

**Fix.** No copy suspends a book while a statement runs. Its completion judges the copies that preceded it, and the later ones get their 2 s from then.
Restarting the 2 s of all copies was rejected: after a restart, the book would trade beside an old copy that it knows to be missing.

**Cost.** A missing original whose copy arrived during a statement is noticed 2 to 3 s after that statement, as at any other time.

**Test.** `PendingCopiesTest.copyDuringLongStatementIsOverdueOnlyAfterIt`. On real processes on two cores, with 24,000 fills, the book had 8 stale statements and resumed only when the fills stopped. It now resumes after 9 s, with none.
