# Bug 723: a backlog of reports kept a confirmed cancellation from the venue

**Found by** independent, model-run testing.

**How it showed.** The grid was unavailable, and 20,000 reports waited. A cancellation was `APPLIED`, but reached the venue only after the grid's return. With `HeartBtInt=5` the gateway took the venue for silent, and the cancellation was lost.

**Cause.** QuickFIX/J's queue holds 10,000 messages, and then blocks MINA's I/O thread. That thread also writes.

**Fix.** The queue has no capacity of its own. `InboundThrottle` suspends the socket's reads at 10,000 messages, and resumes them at 5,000. A suspended socket does not count as a silent venue.

| Option | Result |
| --- | --- |
| No bound | By calculation, gigabytes of parsed messages in a minute's outage. |
| QuickFIX/J's watermarks | By reading, they resume on the processing thread. That does not wake the selector, which then waits up to 1 s, and races with the I/O thread's changes of the same key. |
| Refuse cancellations while the thread is blocked | True, but no order could be canceled. |
| Suspend and resume on the I/O thread | Chosen. Any completed write resumes, and an empty one is made for that if the queue has room. |

**Bug 807.** The first form sent a heartbeat for that. The next test renegotiated TLS 1.2 during a burst: MINA holds back writes until the handshake ends, which needed the suspended reads, so the gateway hung in 3 of 3 runs.
The empty write bypasses TLS, and needs neither a sequence number nor the message store. That script now passes 3 of 3. A renegotiation during a grid's outage still delays a cancellation until the backlog is read.

**Cost.** One more thread, which polls every 10 ms. `GatewayBenchmark` became faster: its fifth-lowest round of eight had 44,300 to 47,900 reports/s against 33,700 to 35,200, in three alternating runs on 32 cores. Those runs are of the first fixes of 723 to 726.

**Test.** `GatewayPipelineTest.keepsSessionAndCancelsWhileReportWaitsForGrid`, with 11,000 messages, and `InboundThrottleTest`. On real processes, the order was canceled within 0.02 s.
