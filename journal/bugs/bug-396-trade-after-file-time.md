# Bug 396: a plain import dropped a trade of the second after its file was written

**Found by.** Independent, model-run testing of the fix of O23.

**Symptom.** A trade 0.6 s after the file's last modification was in no position, and the book did not halt.

**Cause.** The assumed cutoff had a margin of one second, for file systems that truncate the time.

**Fix.** The margin is 10 ms, by which the kernel's clock for files may lag. Without any, a file that is written right after a trade would seem to precede it.

**Cost.** Where the time is truncated, a trade in the second before the file was written halts its book. A trade within 10 ms after it still counts as included.

**Test.** `PositionCutoffTest.executionAfterLastModificationOfFileIsBookedAndHaltsBook`.
