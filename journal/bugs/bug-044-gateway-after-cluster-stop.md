# Bug 44: after a cluster stop, the gateway stayed logged on and booked nothing

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** The position was 0 of 900 after the cluster had returned, with no message.

**Cause.** Nothing watched the member's termination.

**Fix.** `OrderGateway` logs out, and `GatewayMain` exits with 1 and the cause.

**Cost.** The gateway must be started again with the cluster.

**Test.** `GatewayGapTest.logsOutOnceGridHasTerminated`.
