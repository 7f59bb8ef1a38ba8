# One error ended the maintenance of every allowance of a process

**Found by** an independent, model-run design review of release 0.4.

**Symptom.** After one `OutOfMemoryError` on the allowance thread, no record was sent and no allowance could close, also none that was opened later. An exception for one book stopped the others in each cycle.

**Cause.** The thread caught only a `RuntimeException`, around the whole cycle, and ended with `isRunning` still set.

**Fix.** After an error of the virtual machine, the thread opens a new session and repeats the reports in flight, which are safe to repeat. Any other end lets the next allowance start a thread. Each book and each sum fails alone.

**Cost.** None.

**Test.** `AllowanceLifecycleTest.agentSurvivesErrorOfItsThread` and `failureOfOneBookStopsNoOther`. It was not shown on separate processes.
