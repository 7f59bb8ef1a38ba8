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
| Suspend and resume on the I/O thread | Chosen. Any completed write resumes, and a heartbeat is sent for that if the queue has room. |

**Cost.** At most one heartbeat for each 5,000 reports of a burst. `GatewayBenchmark` became faster: its fifth-lowest round of eight had 44,300 to 47,900 reports/s against 33,700 to 35,200, in three alternating runs on 32 cores. Those runs include the first fixes of 724 to 726.

**Test.** `GatewayPipelineTest.keepsSessionAndCancelsWhileReportWaitsForGrid`, with 11,000 messages. On real processes, the order was canceled within 0.02 s.
