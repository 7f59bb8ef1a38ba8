# Bug 103: after `mlockall`, a join faulted in its 64 GiB reservation

**Found by** independent model-run testing of the process's environment.

**How it showed.** The resident memory grew inside `Grid.join` until the process was killed.

**Cause.** `MCL_FUTURE` populates every new accessible mapping, also with `MAP_NORESERVE`.

**Fix.** The range is reserved without access, unlocked, and then made readable. It becomes writable in steps of 32 MiB as the pool
grows, because `mlockall(MCL_CURRENT)` after the join gives memory to every writable page. It maps the others to the zero page.

**Wrong guess.** Growing the access was first rejected, because readers follow unvalidated offsets. But they only load.

**Cost.** Two system calls for each 32 MiB. Only the row memory that exists at the call is locked. In one run, `mlockall` with one
pool took 209 ms and 129 MiB of page tables, and left 391 MiB resident; before the fix, that process was killed at 2.4 GiB.

**Test.** `AnonymousMappingTest.mappingAfterMlockallIsNotFaultedIn` and `lockOfUnusedPageDoesNotFaultItIn`. The latter now reads
the resident size, because `mincore` also counts the shared zero page.
