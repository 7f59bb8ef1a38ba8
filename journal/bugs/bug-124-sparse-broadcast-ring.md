# Bug 124: full shared memory without `fallocate` ended the member

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K63).

**Symptom.** The member failed with an `InternalError` from a store to its ring.

**Cause.** `EOPNOTSUPP` was ignored, which left the file sparse.

**Fix.** Both kinds of ring are allocated by writing zeros.

**Cost.** A write of 8 MiB at each start.

**Test.** `RingAllocationTest`. A seccomp filter makes `fallocate` fail on the test's thread, and the ring must still have all its
blocks. It fails if the ring is allocated with `fallocate`.
