# What recovers first when the owners are saturated

## Problem

At the full load, the longest outages came seconds after a fault, and disturbed machines were far worse than quiet ones. In two disturbed runs of
`medium-faults.yaml`, the lost backups were still missing 11 s or more later. The next faults then took the remaining disks of some partitions, which needed an operator.

## Method

A build that was not kept logged, every 200 ms, each agent's CPU time, duty cycles, time in each step and transferred bytes. A second thread sampled the agent's stack
whenever a duty cycle lasted over 20 ms. It ran `medium-faults.yaml` and a shortened `medium-maintenance.yaml` once each, on 32 vCPUs that the hypervisor withheld much of:
saturated agents got a third to a half of a core. That is the condition to survive, but its times are not those of a quiet machine.

## Causes and changes

| Cause | Evidence | Change |
| --- | --- | --- |
| A transfer's quarter of a saturated agent was capped at 0.6 ms for each duty cycle | Cycles lasted 10 to 20 ms. With cycles of 6 and 30 ms, the share was 9 and 2% (`TimeSliceTest`). | The slice grows with the cycle. The share is 25% at both. |
| A new owner became a primary while it still loaded backups | It loaded up to 60 MB/s before, and mostly 5 to 25 after its first handoff. Its cold code executed 23, 151 and 188 updates in the first three 200 ms. | An owner without a primary role first joins and loads. |
| Copies started in the order of the partition ids | The hot partition, 50 MB of execution ids, started 2.2 s after the first, and took 4.5 s. The next crash stopped it for 3.3 s. | Missing backups are restored by descending update rate. |
| A cold owner got a partition every 200 ms, whichever had the next id | Six partitions in 2.3 s, during its own join, stopped keys for 1.4 s | The lightest go first. While it is busy, its first three are 2 s apart. |
| Successors were chosen by their number of partitions | The largest book joined the second largest: 145,000 to 178,000 updates/s on one owner, 37,000 to 70,000 on the others | They are chosen by the sum of their update rates, the hottest partition first. |
| Discarding a replica freed every long row at once | One duty cycle of 228 ms in `RowTable.free`, which outlasts any lease. A quieter run had six false failovers, 4 to 23 s after a fault. | One segment in each background step |

The last row is the probable cause of the untraced stalls in [the earlier entry](failover-under-load.md). A later run of `medium-maintenance.yaml` had no false failover.
The first five rows have tests that fail without them (`TimeSliceTest`, `MigrationOrderTest`). Rates only choose among moves that are due anyway, so a cluster without faults still moves nothing.

## Results

Four hosts of two processes on 4 saturated cores, 1M rows, 100,000 updates/s, and a kill of the hot key's primary. The builds alternated, and differ only in these changes.
**They were measured together; no change's own gain is known.**

| | Before | After |
| --- | --- | --- |
| Until all backups are restored, s | 14.3; 11.7; 11.0 | 7.4; 8.3; 7.3 |
| Acknowledged, of 89,000 updates/s | 62,000; 68,600; 76,200 | 80,600; 85,300; 79,800 |
| Local reads, % | 81.6; 83.4; 88.2 | 88.9; 92.3; 89.3 |
| Unwritable, s | 1.79; 2.27; 1.18 | 1.27; 0.94; 1.44 |

The outage's gain is within the noise. `medium-faults.yaml` ran twice with each build on 32 vCPUs, but every run was disturbed, and each by another amount. **They show no gain or loss.**

| Build | CPU wait, s | Local reads, % | Updates/s | Longest outage, s |
| --- | --- | --- | --- | --- |
| Before | 1,261, in a run of 285 s | 46.3 | 85,000 | Some partitions needed an operator |
| After | 557 | 81.0 | 189,000 | 23, of the hot partition after three faults; not traced |
| Before | 362 | 95.0 | 272,000 | 4.6 |
| After | 68 | 96.8 | 307,000 | 0.44 to 1.14 for each fault |

**Every target is still missed:** 100 ms, 50 ms for a leave, 99% local reads, and 5 s for a restarted host, which took 6.9 to 9.8 s in the last run.
The run's mean rate cannot reach 400,000, because killed processes send nothing: 347,000 were offered in the traced run. The rest are marks that saturated owners' callers refuse.
A successor takes half as much load again, on an agent that already used half a core, while restarted JVMs compile on 2 to 3 cores.

[Bug 97](../bugs/bug-097-second-crash.md) took 0.7, 1.3, 1.6 and 1.8 s on 4 shared cores; other load disturbed at least two of those runs. The target is 1 s. In the run of 1.6 s, the replacement started
0.6 s after the first crash, loaded 97 MB in 2.2 s, and wrote its checkpoint in 0.3 s.

### Uneven shares when all owners are saturated

`medium-maintenance.yaml` ran once with these changes, beside other load that left it 16 to 18 cores. It had outages of 0.25 to 1.3 s, 94.7% local reads, rejoins of 3.6 to 16 s,
and no violation. **Its last 30 s had no handoff, although the owners had 26, 14, 10, 6, 3 and 1 primary roles,** and its last phase refused half of the marks.
A quieter run before the changes ended with 4 to 15 roles, and refused none, so a regression is not excluded.

Even the owner with one role counted as saturated. `PrimaryShifter` defers every handoff to such an owner, and shifts nothing while most are saturated. That rule is older,
but the slower first handoffs give a new owner more time to meet it. A handoff is now deferred only if the present primary is not saturated too, and a shift ends
if its successor and most owners are. The model of the cluster reproduces the defect without that (`MigrationOrderTest`). The fix has not run on real processes.

## Wrong guesses

- **That no loading owner should receive a role.** That also kept warm owners from relieving a saturated one, for as long as any backup was missing. The rule now holds only for an owner without a primary role.
- **That every busy successor should get its roles slowly.** After a fault all owners are busy, and in the last run above one that had received nine partitions was still shedding them 18 s later.
  Only the first three handoffs are slow now. That correction is in the first table of results, but has not run at full size.
- **That the least loaded backup is the best successor.** That is often a new owner. It got the hottest partition, which stopped for 865 ms. A backup without a primary role now comes last.
- **That a member is loading while it has an unfinished copy.** Its four copies can end in the same plan. It also counts as loading while any partition lacks it as a backup.

## Not built

| Option | Why not |
| --- | --- |
| Write a snapshot's chunks to the disk log as they arrive, instead of a checkpoint afterwards | It saves 0.3 s of bug 97, and 1.7 s for the hot partition of the starved run. It needs back pressure from the disk, and space accounting for a replica that is not attached. |
| Compact at twice the replicas, to shorten an owner's restart | By estimate the replay takes a third of the time, but checkpoints cost every owner three times as much, and the owners are the bottleneck. |
| Report a silent primary one release delay before its lease ends | It would save up to 25 ms, and make false failovers more frequent. |

## Earlier leads, run again

One run each, on 4 shared cores, with no violation.

| Lead | Then | Now |
| --- | --- | --- |
| Ten hosts: a pause of 2 s, 5 s after busy loops on all cores | A stall of 3.6 s | 0.98 s |
| `close` of an owner of 6M rows, half in one book | Failed at `leave_timeout` | Took 5.0 s; the others stalled for at most 207 ms |
| A kill of all six processes | Joins of 30 to 35 s and 13 epochs, on 3 cores | 11.2 s and one epoch |
| `hasAllBackups` counts a backup that has not loaded | | Fixed [earlier](handover.md) |
| A former owner keeps its replicas' memory | | Not run. By design, the pool returns memory only when the member closes. |
