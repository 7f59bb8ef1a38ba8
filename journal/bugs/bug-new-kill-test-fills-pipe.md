# A kill test blocked its gateway on a full pipe

- **Found by:** a full build, in which `GatewayKillTest.booksEachFillOfBurstOnceWhenKilledInsideIt` timed out.
- **Cause:** The test's gateway prints two lines for each update, and the test read them only while it awaited an event. The restarted gateway printed 65,010 and 65,326 bytes in two runs, and a pipe holds 65,536. Each lease renewal adds lines, so a slower run blocked.
- **Fix:** A thread reads the output into a queue. The test's workload and timeout are unchanged.
