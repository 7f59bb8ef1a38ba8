# Bug 550: the first statement after the upgrade halted a book for a bust that 0.4 had booked

**Found by** independent, model-run testing, in 4 and 5 of 8 books of two random runs.

**How it showed.** Release 0.4 booked a trade of 10, a correction to 6, an import and a bust of 6. After the upgrade, the gateway's statement listed all three, and halted the correct book.

**Cause.** A bust of a quantity that its trade never had shows a missed correction. A row of 0.4 has no versions, so they were rebuilt as 10 and 0, without the 6 that the row still had.

**Fix.** That quantity counts as known while the row has one amendment. It does not become a version, because its time is unknown: a missed correction on the wrong side of it would change the position.
Such a correction adds a version first, so its statement still halts the book.
The first fix kept the quantity only until the versions were saved. A bust that the venue resent before the first statement saved them, and that statement still halted the book.

**Cost.** None.

**On real processes.** The tester's upgrade with a gateway halted the book before, and now reconciles it. So does the same with a resent bust.

**Test.** `StatementCheckTest.statementRepeatsBustOfCorrectedTradeThatRelease4HasBooked` and `statementRepeatsResentBustOfCorrectedTradeThatRelease4HasBooked`.
