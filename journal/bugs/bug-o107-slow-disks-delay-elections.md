# O107: slow disks made elections take many rounds, and primary roles did not return

Admitted by release 0.4.

## Elections

**Cause.** A vote is synced before it counts, but the election timeout ran meanwhile. It starts at 50 ms and grows by half in each round, so candidates replaced each other until it exceeded a save.
That delayed a coordinator's leave, and every failover after its crash. With five hosts and saves of 600 ms, the leave reached `leave_timeout`.

**Fix.** A voter without a leader starts its timeout again, instead of an election, while its own vote is being saved. It could not win in that time, and the others' saves take about as long. No rule of the voter model changes: that has no timers.

Simulated time in seconds, the range of 6 seeds, with equal disks. "After" is the first version, the first row of the last table. The tests hold the final one to four saves for a failover.

| Hosts | Save | Coordinator's leave, before | After | Failover after its crash, before | After |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 ms | 0.23 | 0.23 | 0.06 | 0.06 |
| 3 | 150 ms | 2.2 to 2.6 | 1.6 | 1.25 | 0.50 |
| 3 | 300 ms | 5.1 | 3.1 | 2.1 to 3.1 | 0.95 |
| 3 | 600 ms | 11.4 to 12.6 | 7.8 | 6.0 to 7.3 | 2.4 |
| 5 | 150 ms | 2.8 to 3.2 | 1.9 | 1.6 to 1.7 | 0.50 |
| 5 | 300 ms | 7.1 to 7.2 | 3.7 | 3.4 to 4.6 | 0.95 |
| 5 | 600 ms | Timed out | 9.0 | 7.3 to 9.7 | 1.9 |

On real processes, with five hosts whose syncs take 150 ms, the coordinator's close took 7.1 s before and 5.2 s with the second version, in one run each. The rest is the handover's commits, each of which restarts `leave_timeout` if it moves a role.

| Other option | Result |
| --- | --- |
| Resetting the deadline in each step | The same gain, but each reset draws a random number. That changed simulated runs with fast disks, and moved a handoff in `UpdateCasesTest` past its load. |
| Adding the time of each save to the deadline | The gain held. But it too changed runs with fast disks, by milliseconds, and one seed of `DegradedHostTest.voterRestartsQuicklyBesideLinkOfOneMegabit` then missed its 5 s. That sensitivity was not traced; it may be N146. The final rule changes nothing unless a save outlasts the timeout. |
| A timeout that starts from the last save's duration | Not built. One stalled save would delay a later election on a healthy disk. |

**Test.** `DepartureTest.electionTakesOneRoundWhenEveryDiskIsSlow` and `coordinatorLeavesWithoutTimeoutWhenEveryDiskIsSlow`.

## Primary roles

**Cause.** A successor had to have saved the entries that its primary had appended 100 to 200 ms ago. Under load, no slower disk has, even if the primary's is just as slow.

**Fix.** It must have saved what the primary had *saved* then. Beside a fast primary that is nearly the same index, so a slow disk still gets no role. Shown only in simulation.

**Test.** `DegradedHostTest.primaryRoleReturnsUnderLoadWhenEveryDiskIsSlow`.
