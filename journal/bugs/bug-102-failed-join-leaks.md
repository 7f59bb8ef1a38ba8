# Bug 102: a failed join leaked its port or its directory lock

**Found by** independent model-run testing of the process's environment.

**How it showed.** After one join at the thread or descriptor limit, every later join of that JVM failed.

**Cause.** `Platforms.openNative` caught no `Error` and never closed the disk. `EmbeddedGrid.start` started a thread outside the
block that closed the platform.

**Fix.** Both release everything after any failure.

**Cost.** None.

**Test.** `DescriptorLimitTest`, with 0 to 11 free descriptors. The thread limit does not apply to root, so only the bug's script
covers that case.
