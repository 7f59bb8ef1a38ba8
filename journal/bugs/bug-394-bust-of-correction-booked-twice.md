# Bug 394: a bust that named an unknown correction was booked twice

**Found by.** Independent, model-run testing.

**Symptom.** A trade and its correction preceded the cutoff, and the bust followed it. After one reconnection, a reconciled book had 100 instead of 900.

**Cause.** The first statement took the correction's id for a trade's. The next one overlapped it, listed all three, and busted the real trade too.

**Fix.** When that id turns out to be a correction's, its amendments move to the trade, and their first booking is undone.

**Cost.** None.

**Test.** `StatementCheckTest.bustThatNamesUnknownCorrectionIsBookedOnce`.
