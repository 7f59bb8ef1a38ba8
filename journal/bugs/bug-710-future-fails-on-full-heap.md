# Bug 710: a future failed with `OutOfMemoryError` instead of an outcome

**Found by** `HeapExhaustionTest` on saturated cores, in 1 of 32 runs. At first only the test and the manual were changed to allow it; [a second reader](second-reading-of-late-0.5-tests.md) noted the weaker check.

**How it showed.** The application's heap was still full at an update's timeout. Its future failed, although the API promises an outcome for each call.

**Cause.** `TrackedFuture` repeats the decoding of a result until the timeout, and then passed the error on.

**Fix.** It then completes with a constant: `UNKNOWN` for an update, and `UNAVAILABLE` for a read, whose rows are `STALE` after a failed copy. That allocates nothing, unlike an exceptional completion.

**Cost.** None.

**Test.** `HeapExhaustionTest.futureEndsAsUnknownIfHeapHasNoRoomForItsResultUntilTimeout`, on a real member whose result type cannot be allocated. The test with a really full heap again requires an outcome of every future.
