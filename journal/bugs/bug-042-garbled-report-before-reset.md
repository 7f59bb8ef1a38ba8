# Bug 42: a garbled report before a connection reset was consumed

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A bust with a wrong `CheckSum` was neither resent nor a cause to halt: position 50 for 150.

**Cause.** A number that QuickFIX/J skipped while logged out was taken for a refused Logon. Its queue still holds messages after a
disconnection.

**Fix.** That number is not counted, so the venue resends it.

**Cost.** None.

**Test.** `GatewayGapTest.requestsGarbledReportThatFollowsDisconnection`.
