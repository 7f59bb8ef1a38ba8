# Bug 524: a cancellation was confirmed on a connection without a Logon

**Found by.** Independent, model-run testing.

**Symptom.** The connection dropped while a report waited for the grid. Eight cancellations were `APPLIED`, and the order still worked after 44 s.

**Cause.** QuickFIX/J queues the end of a connection behind its messages, so it counted as logged on. It opened another connection meanwhile, sent no Logon, and wrote the requests there.

**Fix.** A request is sent only while the connection on which the venue's Logon arrived is open. Otherwise it is `UNRECONCILED`.
The lag monitor and the leases keep QuickFIX/J's state: with the new one, the notice of a lag would end before the disconnection has suspended the books.

**Still open.** No order can be canceled through the gateway until the grid has saved that report. The venue's Logon would wait in the same queue, and only that thread can advance the session's sequence numbers.
A fix needs a session layer that reads ahead of the saved reports, which was not attempted.

**Test.** `GatewayPipelineTest.refusesCancellationAfterDisconnectionWhileReportWaitsForGrid`; `logsOnAgainWhileReportWaitsForGrid` is expected to fail. On real processes, all eight cancellations are now `UNRECONCILED`.
