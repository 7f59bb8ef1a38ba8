# Bug 126: identical calls stayed rejected after a stalled call had returned

**Found by** independent model-run testing of the client API, and of earlier leads.

**How it showed.** A call stalled for 6.8 s and returned. Its member recovered, but that call was rejected for good.

**Cause.** From 5 s on, a report has no expiry, and one unacknowledged broadcast withdrew it. By then the member had expired, so
its relay dropped that broadcast.

**Fix.** A readmission withdraws the member's report: only a running agent is readmitted. A call that returns after its member
has failed, at 8 s, has no transport left. Its thread therefore opens a free port, as a command does, and reports the return to
the seeds and the last known owners for 3 s. Each member that withdraws the report broadcasts that once, which reaches the owners
that have joined since. If the process has ended, or is cut off for those 3 s, the call counts as one that never returned.

**Other options.** Dropping the report when the process restarts would need no message, but a call that never returns would then
end one member after each restart.

**Cost.** A call that always takes over 8 s ends a member each time that the application repeats it after its return.

**Test.** `LongCallTest.runsIdenticalCallOnceBlockedMemberIsReadmitted`, and
`FaultyProcessorTest.runsIdenticalCallOnceFirstOneHasReturnedAfterItsMemberFailed`. The latter replaces a simulated test: the
simulator kills the process of a failed member, so its call never returned.
