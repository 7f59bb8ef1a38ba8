# Bug 126: identical calls stayed rejected after a stalled call had returned

**Found by** independent model-run testing of the client API, and of earlier leads.

**How it showed.** A call stalled for 6.8 s and returned. Its member recovered, but that call was rejected for good.

**Cause.** From 5 s on, a report has no expiry, and one unacknowledged broadcast withdrew it. By then the member had expired, so
its relay dropped that broadcast.

**Fix.** A readmission withdraws the member's report: only a running agent is readmitted. **A call that returns after its member
has failed, at 8 s, stays rejected** until its processor is retired and reinstated.

**Other options.** Dropping the report when the process restarts would cover the rest, but a call that never returns would then
end one member after each restart.

**Cost.** None.

**Test.** `LongCallTest.runsIdenticalCallOnceBlockedMemberIsReadmitted`;
`runsIdenticalCallOnceFirstOneHasReturnedAfterItsMemberFailed` is expected to fail.
