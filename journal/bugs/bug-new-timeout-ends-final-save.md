# `leave_timeout` ended the save of the only copy

**Found by** independent model-run testing of the operator's tools, from the code. A test with a slow disk reproduced it.

**How it showed.** A member had lost its files, and `close` was saving its rows anew. At `leave_timeout` the member ended as
`FAILED` and `close` returned, so the process could exit before the manifest was written.

**Cause.** The timeout for closing the files also covered that save, whose duration grows with the replicas.

**Fix.** The save syncs each MiB, which restarts the timeout. A disk that hangs still ends the member.

**Cost.** Such a `close` can outlast its timeout, by the time that the disk needs for the replicas.

**Test.** `SlowFinalSaveTest`.
