# Bug 397: a correction under another id blocked its book

**Found by.** Independent, model-run testing of the fix of [214](bug-214-refused-statement-keeps-bookings.md).

**Symptom.** After a file had booked a correction, each standard statement "omitted" it. Its drop copy halted the book if only a statement had booked it.

**Cause.** As in [392](bug-392-amendment-ids-differ-in-statement.md).

**Fix.** The check of a statement and the comparison of a copy also match an amendment by its time and quantity.

**Cost.** None.

**Test.** `StatementCheckTest.correctionWithOtherIdMatchesItsCopyAndItsEntryInFile`.
