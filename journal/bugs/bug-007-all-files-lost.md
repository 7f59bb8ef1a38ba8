# Bug 7: `stop` and `close` discarded the only copy

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K59).

**Symptom.** After every replica had lost its directory, `stop` exited with 0 and `close` returned. All rows were gone.

**Cause.** Neither looked at the members' problems, and nothing could write the rows from memory.

**Fix.** `stop` refuses while every running replica of a partition has lost files. A departing member that has lost files writes a
checkpoint of each replica, a manifest and its register anew. It leaves a directory that has taken its path untouched, saves
beside it, and ends as `FAILED`. After an internal error it saves nothing anew, because the replicas may be inconsistent.

**Cost.** Such a close writes all replicas once, [however long that takes](bug-new-timeout-ends-final-save.md).

**Test.** `FailedClusterCommandsTest.stopRefusesToDiscardTheOnlyCopyAndCloseSavesIt`, `LostFilesTest.closeSavesAnewWhatWasLost`.
