# A busy session stopped renewing its leases after a sequence reset

- **Found by:** independent, model-run testing.
- **Symptom:** 20 s after `MsgSeqNum` returned from 5,000,000 to 1, other processes were refused as `UNRECONCILED`.
- **Cause:** A renewal waits for the messages up to the number of the previous poll. That number was never reached again, so the newest one stood in for it, and is unsaved whenever a report is in flight.
- **Fix:** The poll lowers its number to the newest, once, on its own thread. Clearing it from the session's thread would have raced with the poll.
- **Cost:** None.
- **Test:** `GatewayPipelineTest.renewsLeasesAfterSequenceResetWhileAReportIsAlwaysInFlight`.
