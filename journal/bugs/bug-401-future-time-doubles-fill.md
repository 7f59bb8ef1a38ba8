# Bug 401: an import added a fill whose time was an hour ahead

**Found by.** Independent, model-run testing of the fix of [398](bug-398-earlier-trade-with-reused-order-id.md).

**Symptom.** `import --overwrite --as-of now` gave -1,800 instead of -900.

**Cause.** That fix trusted a time of up to a day in either direction.

**Fix.** A time over 60 s ahead counts as the booking's again. The file may be dated by the same clock, so an import whose cutoff lies between the two times halts the book.

**Cost.** That halt.

**Test.** `TradeTimesTest.laterImportDoesNotAddFillWithFutureTime`.
