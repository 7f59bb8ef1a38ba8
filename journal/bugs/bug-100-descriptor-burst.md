# Bug 100: a second without free descriptors ended every member

**Found by** independent model-run testing of the process's environment.

**How it showed.** Three of three members ended as `FAILED`, with empty logs.

**Cause.** The disk thread's warning was the JVM's first log record. Its formatter could not open the time zone file and threw a
plain `Error`, which the logger did not catch.

**Fix.** Nothing that a handler throws reaches the thread that logs. The time zone file is read at the join, so that the warning
can still be written.

**Cost.** None.

**Test.** `LogHandlerTest.errorOfHandlerDoesNotReachThreadThatLogs`.
