# A bulk load of long rows exhausted the heap before back pressure began

**Found by** model-run code review, and reproduced with a member in its own JVM.

**How it showed.** A loop of 16,000 `putAsync` calls with rows of 8,200 bytes ended in an `OutOfMemoryError` with a heap of 192 MiB.

**Cause.** Only the number of updates in flight was limited, to 16,384. With long arguments those take 256 MiB or more.

**Fix.** At most 2,048 of them may be longer than 2 KiB. The arguments in flight then take at most 92 MiB.

That was not enough: independent model-run testing exhausted the heap with slow callbacks, because up to 32,768 finished updates kept
their arguments. An update now frees them when it is delivered. Long results, and the arguments of updates that end before they are
queued, still stay until their callbacks have returned.

**Other options.** One semaphore with permits by length would let a stream of short updates starve a long one until its timeout.

**Cost.** Long updates wait earlier. While one partition is unavailable, 2,048 long updates for it delay the long updates of others,
as 16,384 did before.

**Test.** `BulkLoadTest.backPressureKeepsLongUpdatesWithinHeap`.
