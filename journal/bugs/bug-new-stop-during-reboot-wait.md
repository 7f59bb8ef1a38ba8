# Open: a row written just after a reboot does not age during a stop that follows at once

**Found by** independent model-run testing of storage.

**How it showed.** All hosts rebooted, rows with a retention of 128 s were written, and the cluster was stopped within 8 s. After a start
in the same boot they were present at an age of 173 s, and expired one retention later.

**Cause.** While the lower clock [waits for a sample](bug-new-epochs-restart-reboot-wait.md), it sets no deadline, because that sample
can advance it. The first mark after the stop dates those rows at the restart. No row expires early.

**Fixes that were considered, and not built.**

| Option | Why not |
| --- | --- |
| Date the rows at the wait's timeout | A retention that is shortened in between, or a rollback to `4c25034`, makes that date too early. An early expiry books a fill twice. |
| Keep provisional marks, and shift them when a sample advances the clock | It can be right, but marks and history points would each need to tell whether they are provisional. |
| End the wait at a stop, or at the first write | A host that has not rebooted may answer later, and its sample would be ignored. Every older row would then outlive its retention by the whole downtime. |

**Test.** `PartitionTimeTest.rowWrittenDuringSampleWaitAgesDuringFollowingStop`, which is expected to fail.
