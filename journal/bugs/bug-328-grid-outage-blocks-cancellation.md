# An outage of the grid prevented cancellations

- **Found by:** independent, model-run testing.
- **Symptom:** With one fill waiting for the grid, the gateway dropped its healthy FIX session after 2.4 heartbeat intervals, and could not log on again. `GatewayMain` also kept a cancellation behind each earlier order's timeout.
- **Cause:** QuickFIX/J counts a message as received when its thread processes it, and that thread waits for the grid. The input had one thread.
- **Fix:** `HeartbeatMonitor` judges the venue by the arrival of its messages, and sends the heartbeats while the session's thread waits. Letting only a `Heartbeat` skip the wait would have left the same outage behind a bust or a name lookup. `RequestQueue` sends a cancellation at once unless a waiting line shares one of its ids.
- **Cost:** One thread handoff for each input line. A `TestRequest` is still answered only once the earlier reports are saved.
- **Test:** `GatewayPipelineTest.keepsSessionAndCancelsWhileReportWaitsForGrid`, `inputLineOfCancellationOvertakesWaitingOrder`, `GatewaySuspensionTest.silenceOfVenueSuspendsBooks`.
