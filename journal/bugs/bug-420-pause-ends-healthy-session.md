# Bug 420: a pause of the gateway ended a healthy session

**Found by.** The search for the reason why `GatewayPipelineTest.keepsSessionAndCancelsWhileReportWaitsForGrid` could not survive a stall of its JVM.

**Symptom.** With `HeartBtInt=2`, each of five pauses of 6 s ended the session, although the venue's heartbeats were in the socket. No order can be canceled until the next logon.

**Cause.** The heartbeat check measured the time since the last message that was read. After a pause, its timer ran before the reader.

**Fix.** A gap between two polls counts as at most 400 ms of silence. The same five pauses now keep the session.

**Cost.** A venue that fell silent during a pause is noticed up to one timeout after it. A pause of over 20 s ends the lease anyway.

**Test.** `GatewayKillTest.pauseBeyondHeartbeatTimeoutKeepsSessionOfVenueThatSends`.

The first test had a second cause: it held a report for 10 of its lease's 20 s. It now repeats the gateway's last renewal meanwhile. Its durations and assertions are unchanged.
