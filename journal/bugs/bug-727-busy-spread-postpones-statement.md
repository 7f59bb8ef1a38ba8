# Bug 727: a busy spread kept its book unreconciled

**Found by** independent, model-run testing.

**How it showed.** A statement listed a trade's legs without its summary, and the live reports trailed it. The summary then awaited legs that were duplicates. The book refused 30 of 30 orders while that spread traded each second.

**Cause.** A missing leg requires a statement after 5 s, but each further trade restarted that time.

**Fix.** The 5 s run from when a statement or another leg first showed that a leg is missing.

**Cost.** A spread whose legs overlap for over 5 s without a pause causes statements. Its book was already unreconciled during that time.

**Test.** `SpreadOrderTest.furtherTradesDoNotPostponeStatementForMissingLegs`. On real processes, the first 5 orders were refused and the other 25 granted.
