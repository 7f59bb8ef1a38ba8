# Bug 124: full shared memory without `fallocate` ended the member

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K63).

**Symptom.** The member failed with an `InternalError` from a store to its ring.

**Cause.** `EOPNOTSUPP` was ignored, which left the file sparse.

**Fix.** Both kinds of ring are allocated by writing zeros.

**Cost.** A write of 8 MiB at each start.

**Test.** None in the project: every file system here has `fallocate`, and the code no longer depends on it. A shim that makes the
call fail showed the bug.
