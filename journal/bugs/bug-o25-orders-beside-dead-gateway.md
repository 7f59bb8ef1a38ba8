# Other processes traded for 20 s after a gateway had died

- **Found by:** independent, model-run testing.
- **Symptom:** After a kill, a pause or a network partition of the gateway, its books granted orders until its lease ended, without the venue's further fills.
- **Cause:** Only the lease told the book's owner that a source was alive.
- **Fix:** Each lease stores the member that renewed it. A book refuses orders unless that member has been up since the renewal. A running gateway tells a book when it is 250 ms behind. See [the decision](../decisions/source-liveness.md).
- **Cost:** One more row read for each order of a book with a gateway, and one more row write for each renewal. A pause of the gateway of over 250 ms refuses other processes' orders for up to 2 s more. A burst that puts the gateway behind refuses them until it has caught up. Still open: the time of detection, and a gateway whose member is up but whose updates do not arrive.
- **Test:** `GatewayKillTest.otherProcessesRefuseWhileGatewayIsDownAndResumeWithoutStatement`, `StatementTest.refusesFromFailureOfSourcesMemberUntilItsNextRenewal`. `GatewayPipelineTest.otherProcessesRefuseWhileGatewayIsBehindItsReports`, which now waits for the first refusal; `otherProcessesRefuseBeforeNoticeOfLagArrives` is expected to fail, and is not the old test: it also holds the notice, and checks at once. `LagMonitorTest` bounds the 250 ms with a manual clock. Four tests of the lag in `StatementTest`; `AllowanceCheckTest.lagOfSourceStopsAllowanceWithoutReply`.
