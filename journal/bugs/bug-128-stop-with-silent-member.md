# Bug 128: `stop` exited with 0 while a member kept running

**Found by.** Independent model-run testing of the operator's tools.

**Symptom.** An owner was cut off during the stop, or an application without replicas 8 s before it.

**Cause.** Silence counted as an exit, and failed non-owners were forgotten at their removal.

**Fix.** `stop` needs each running member's report ([bug 6](bug-006-stop-on-full-disk.md)). Failed non-owners are remembered for
an hour, and listed unless their port is closed or they are commands.

**Cost.** `status` and `stop` exit with 1 for an hour after a non-owner has vanished together with its address. `stop` waits for
its whole timeout if a member falls silent.

**Test.** `FailedClusterCommandsTest.namesFailedNonOwnerOnlyWhileItMayStillRun`.
