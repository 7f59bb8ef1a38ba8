# Bug 16: the guard of a shared `Value` missed a race

**Found by** an independent model-run review of the tests, through a failure of `SharedObjectTest` in 2 of 38 runs.

**How it showed.** Two threads shared one `Value`, and an update carried the other thread's argument, without an exception.

**Cause.** A use cleared the pending parts with a plain store, which could stay in the store buffer until after the final check of
the ownership. It then erased the bit that the next owner had set, so the overwrite of that thread's value went unnoticed.

**Fix.** The clearing is an atomic operation. It either precedes the other thread's write, or the check after it sees that thread.
It runs only when a bit is set.

**Other options.** The suggested fix was a separate field after the handover. By reading, the same late store exists between two
threads that both follow the handover, so that would have been half a fix. The first version of the test read with `getLong`, and
counted 400,000 wrong reads with and without the fix: a getter after another thread's write is a legal handover.

**Cost.** One atomic instruction for the first getter after a read, and one for each submission. Not measured.

**Test.** `AccessGuardTest` puts up to 47 cache misses before the store, which holds it in the buffer. The review saw one miss in
46 million races; this test saw 2,050 and 4,144 in 3 s without the fix, and none with it. It needs two cores to show the bug.
