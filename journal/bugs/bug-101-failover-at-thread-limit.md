# Bug 101: at the thread limit, the coordinator's crash ended every member

**Found by** independent model-run testing of the process's environment.

**How it showed.** With DNS names as seeds, both survivors ended as `FAILED`.

**Cause.** The agent started a resolver thread when the coordinator fell silent, and the `OutOfMemoryError` of that start ended
it.

**Fix.** A failed start keeps the previous addresses, and is repeated after 0.5 s.

**Other options.** The first test overrode `Thread.start` and passed without the fix: a `ThreadPoolExecutor` starts its threads
through another method. Its factory now throws.

**Cost.** A changed address is not seen while no thread can start.

**Test.** `SystemResolverTest`.
