# An unavailable read ended the gateway at its start

- **Found by:** independent model-run testing of the gateway, during member faults.
- **Symptom:** `GatewayMain` exited with an exception.
- **Cause:** The reads of the session's books, suspensions and orders made one attempt.
- **Fix:** They are repeated until the grid answers or terminates, as reports are.
- **Cost:** The constructor of `OrderGateway` waits during an outage instead of throwing.
- **Test:** `GatewayGapTest.startRepeatsUnavailableRead`.
