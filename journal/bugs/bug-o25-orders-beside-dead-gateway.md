# Other processes traded for 20 s after a gateway had died

- **Found by:** independent, model-run testing.
- **Symptom:** After a kill, a pause or a network partition of the gateway, its books granted orders until its lease ended, without the venue's further fills.
- **Cause:** Only the lease told the book's owner that a source was alive.
- **Fix:** Each lease stores the member that renewed it. A book refuses orders unless that member has been up since the renewal. See [the decision](../decisions/source-liveness.md).
- **Cost:** One more row read for each order of a book with a gateway, and one more row write for each renewal. A pause of the gateway of over 250 ms refuses other processes' orders for up to 2 s more. Still open: the 250 ms of detection, and a running gateway that is up to 20 s behind its reports.
- **Test:** `GatewayKillTest.otherProcessesRefuseWhileGatewayIsDownAndResumeWithoutStatement`, `StatementTest.refusesFromFailureOfSourcesMemberUntilItsNextRenewal`. `GatewayPipelineTest.otherProcessesRefuseWhileGatewayIsBehindItsReports` is expected to fail.
