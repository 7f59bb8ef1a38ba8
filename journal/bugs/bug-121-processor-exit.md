# Bug 121: `System.exit` in a processor ended the next primary too

**Found by** independent model-run reproduction of the documented limits (K49).

**How it showed.** One update ended two of five owners.

**Cause.** The watchdog reports a call only after it has run for a while. The JVM ended first, and the caller retried.

**Fix.** A shutdown hook looks for `Runtime.exit` in the agent's stack. If it is there, the watchdog reports the call 20 times as
one that never returns, before the JVM ends. The caller cancels it, and other primaries reject it.

**Cost.** One shutdown hook for each running member, and 0.1 s for such an exit. `Runtime.halt` and native crashes run no hook.

**Test.** `ProcessorExitTest`.
