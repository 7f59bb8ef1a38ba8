# Bug 137: two threads that called `copyString` broke a `Row`

**Found by** independent model-run testing of the client API.

**How it showed.** Both threads only read, and got "several threads have used this Row at the same time".

**Cause.** The decoder's buffers belong to the value, so the getter counted as a write.

**Fix.** It is a read. It takes the value's decoder with an atomic exchange, and a thread that finds none creates another.

**Other options.** A thread-local decoder would keep the class loader reachable after `close`, and allocate for every virtual
thread.

**Cost.** One atomic instruction for each call, and an allocation when calls overlap.

**Test.** `ValueBufferTest.copyStringIsReadThatOtherThreadsMayOverlap`.
