# Bug 86: stalled clients of the metrics port stopped updates

**Found by** independent model-run testing of the limits and guards.

**How it showed.** 4,096 connections that sent only a request line took all of a member's descriptors, and its log could not be
written.

**Cause.** The JDK's HTTP server has no connection limit and no request timeout by default.

**Fix.** `MetricsEndpoint` sets 64 connections, 5 s for a request and 30 s for a response, unless the operator has set those
system properties.

**Cost.** Stalled clients can still keep a scrape out for as long as they reconnect. They cannot affect updates.

**Test.** `EnvironmentTest.metricsEndpointClosesStalledConnectionsAndServesAgain`.
