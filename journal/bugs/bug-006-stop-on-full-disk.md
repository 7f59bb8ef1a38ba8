# Bug 6: a failed last sync counted as a clean stop

**Found by.** Independent model-run testing of storage, and of the operator's tools.

**Symptom.** With `process_crash` and a full disk, `stop` and every member reported success. The power-off then lost up to 159
acknowledged inserts.

**Cause.** The close only logged its error, and `stop` took silence for success.

**Fix.** A departing member that holds replicas ends as `FAILED` unless its close has synced them. It then sends an `ExitReport`
to the commands that have polled it, and `stop` exits with 0 only if every running member has reported success. With
`process_crash`, it also exits with 1 if a partition was unavailable and a replica absent, whose ring may hold the only copy. A
leave that reaches `leave_timeout` with roles left ends as `FAILED` too (bug 112).

**Rejected and failed attempts.** Recording in the final cluster state whether each log was sealed says nothing of the sync that
follows it.

**Cost.** A new message. It is sent three times and not acknowledged, so heavy packet loss can make `stop` exit with 1 after a
clean stop.

**Test.** `FailedClusterCommandsTest.stopAndMemberReportThatTheLastSaveHasFailed`,
`SyncFaultTest.closeOnFullDiskFailsAndKeepsTheRing`, `MemberLifecycleTest.leaveThatTimesOutEndsAsFailed`.
