# An `Error` of a close hook ended the member without a handover

**Found by** independent, model-run testing of the fixes after release 0.4.

**Symptom.** After a hook's `AssertionError`, `close` ended as a failure, and skipped the later hooks and the handover of the replicas.

**Cause.** Only a `RuntimeException` of a hook was caught.

**Fix.** Every `Throwable` of a hook is logged, and the close continues.

**Cost.** None.

**Test.** `CloseHookTest.errorOfHookSkipsNeitherLaterHooksNorHandover`.
