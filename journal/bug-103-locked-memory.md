# Bug 103: after `mlockall`, a join faulted in its 64 GiB reservation

**Found by** independent model-run testing of the process's environment.

**How it showed.** The resident memory grew inside `Grid.join` until the process was killed.

**Cause.** `MCL_FUTURE` populates every new accessible mapping, also with `MAP_NORESERVE`.

**Fix.** The range is reserved without access, unlocked, and then made accessible. **`mlockall(MCL_CURRENT)` after the join still
faults it in**, unless it has `MCL_ONFAULT`.

**Other options.** Granting access as the pool grows would cover both. Readers follow unvalidated offsets and rely on the whole
range being readable, so that needs its own proof. Not built.

**Cost.** Rows are not locked in memory.

**Test.** `AnonymousMappingTest.mappingAfterMlockallIsNotFaultedIn`; `lockOfUnusedPageDoesNotFaultItIn` is expected to fail.
