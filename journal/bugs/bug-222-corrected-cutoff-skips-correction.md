# Bug 222: after a cutoff was corrected, a bust reversed the wrong quantity

**Found by.** Independent, model-run testing.

**Symptom.** A second import with an earlier cutoff hid a missed correction from every statement. The later bust gave -800 instead of 0.

**Cause.** An earlier cutoff cleared the cursor, so the statement started at the cutoff, although the old cursor was earlier still. Retiring a source did the same.

**Fix.** The discarded cursor is kept, also for a retired source, and the next statement starts at the earlier of the two. A bust of a quantity that a trade in the file never had suspends its source, and halts the book if the statement brings no such correction. A source that is registered again no longer counts its predecessor's unlisted trades, which made that counter negative.

**Cost.** One row for each retired source.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `import 4; import 3`; `StatementCheckTest.sourceThatIsRegisteredAgainAsksForCorrectionsBeforeCutoff`, `bustOfQuantityThatTradeInFileNeverHadHalts`.
