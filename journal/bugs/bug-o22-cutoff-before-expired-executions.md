# O22: a cutoff before expired executions went unnoticed

**Found by.** The manual and the journal admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** After a retention was lengthened, `import --as-of` could name a time whose later executions had expired. The position lacked them.

**Cause.** A position's whole log expired, which looks like a position without executions.

**Fix.** The newest page is in a table without a retention. Its own executions are added, and it shows whether an earlier page that the sum needs is missing, which halts the book.
A time in `Position` would have widened the row that every host copies. A time for each book would have cost each fill another lookup, and halted books for the executions of other positions.

**Cost.** At most four entries stay for each position that has ever traded. A page that release 0.4 wrote moves at its position's next execution, and expires as before without one.

**Test.** `ImportCutoffTest.cutoffBeforeExpiredExecutionsAddsThemOrHaltsBook`.
