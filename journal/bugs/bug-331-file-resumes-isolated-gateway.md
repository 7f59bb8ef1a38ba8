# Bug 331: a statement file resumed the source of a gateway that was cut off

**Found by.** Independent, model-run testing.

**Symptom.** 45 s after an unbooked fill, other processes still traded.

**Cause.** A file started no lease.

**Fix.** It starts one unless the writer's last step was a suspension, as at a clean exit.

**Cost.** After a kill, a file lets the book trade for 20 s; then it needs its gateway.

**Test.** `StatementCheckTest.fileStartsLeaseUnlessWriterHasSuspendedSourceLast`.
