# A shortage of CPU time must not cause more work

## Problem

Five rules took a late thread for a defective one. On saturated cores each made the shortage worse, or ended the run.

| Rule | What was seen |
| --- | --- |
| A host that stalls is slow | In `medium-faults.yaml`, before any fault, one host lost all 10 primaries to one other host, which then had twice its share. |
| A call of 500 ms is blocked | Loading `full-packed.yaml` at a tenth of its load failed, because the processor was suspended. |
| A join ends after `join_timeout` | 240 processes took 115 to 135 s, and the default is 120 s. |
| A writer that is silent for 250 ms is replaced | 4,599 takeovers of a copy on 60 hosts in 7 minutes |
| A writer that keeps pausing for 30 s hands over | 8 hosts imported 1,329 partitions, about 22 whole copies, in 3 minutes. |

## The stall verdict

The rule compared a host with the median, but confirmed only that its value had been above 6% for 3 s. On saturated cores that holds for every host, so a single plan in which one was an outlier
sufficed. It also never asked whether the others could take the work.

- The 3 s now count from when the host became an outlier.
- They restart while more than half of the other hosts report themselves busy in their acks. `PrimaryShifter` already had such a rule.
- A slow host's partitions are divided between its backups, and stay where a failover has put them. A backup's load thus rises by half, instead of doubling.

| Simulation of 5 hosts; pauses of 40 ms, five a second | Before | After |
| --- | --- | --- |
| One host pauses; primaries of each host | 0, 2, 2, 2, 4 | 0, 2, 2, 3, 3 |
| All are saturated, and one pauses | A verdict | Nothing moves |
| All are saturated, and all pause | Nothing moves | Nothing moves |

**Wrong guess:** that equal stalls on all hosts would reproduce it. Both ends of a link measure its stalls, so their values stay close. The cost is that `status` names no stalling host while most others are busy.

I rejected the same condition for a slow disk or link: such a host delays every update of its partitions by far more than a busy successor does.

`PrimaryShifter` is unchanged. It moved no primary in `medium-peak.yaml`, where all owners are saturated, and 1 and 2 in `medium-orders.yaml` and `medium-maintenance.yaml`. After the faults of `medium-faults.yaml`, it and a stall verdict moved 20 in 5 s,
between owners of which about half were saturated. Whether those moves helped was not measured.

## A starved processor call

After the first 25 ms of a call, each poll reads the agent's state and CPU time from `/proc`. A sleeping thread's time counts in full. A runnable one's counts up to 50 ms plus four times its CPU time.
So a call that never sleeps, and needs under 90 ms of CPU time, is never cancelled. An endless loop is treated as before if it gets a quarter of a core, and proportionally later otherwise.

| Option | Why not |
| --- | --- |
| CPU time alone | A sleeping call would never count. A loop beside one busy thread would take twice as long to reject. |
| `Thread.getState` | A thread in a blocking native call is `RUNNABLE`. |
| Subtract the run-queue wait of `schedstat` | The kernel adds a wait only when it has ended. |

In the simulator, a call of 1.5 s with 5% of a core was rejected before, and is applied now. With half a core it is still rejected. The next run of `full-packed.yaml` loaded all keys.

## A slow join

`join_timeout` now counts from the last progress: a first answer, a coordinator, or a new maximum of the members, active partitions and readable partitions together. A maximum is bounded, so a flapping
cluster still times out. With `join_timeout=25s`, 32 processes on 4 cores joined, although one of them had waited for 29 s. The 240 joined in 135 s.

## The writer of a host's copy

The process that works is the one that looks late, and its sleeping siblings look healthy. Each takeover imports the whole copy, and starts the JIT compiler's work anew in another process.

| Change | Simulation | Before | After |
| --- | --- | --- | --- |
| Each expiry doubles the timeout, until a writer is punctual for 500 ms | Takeovers in 10 s, if every writer pauses for 380 of 400 ms | 25 | 4 |
| Pauses that follow the previous writer's do not count | Handovers in 70 s, if every writer pauses for 200 ms a second | 2, one every 33 s | 1 |

My first design doubled the timeout whenever two successive writers fell silent. `HostCopyTest.repeatedLongPausesLeaveOneMapping` rightly forbids that: there each takeover restores the reads.
The cost is that a real pause during a shortage makes the host's reads remote for up to 8 s. An exit is still detected at once.

On real processes, 8 hosts of four on 4 cores imported 1,329 partitions with only the first change, and 702 with both. Each is one run on a busy machine, and both served under 1% of their reads locally.
So these rules remove wasted work, but do not create the missing CPU time.

## 240 processes on one machine

`full-packed.yaml` still misses its target. One untuned run at `801f488f` and a quarter of the load joined in 135 s, loaded in 95 s, and then served 0.1 to 2.6% of its reads locally. It preceded both changes of the writer.
The machine's vCPUs waited for 68 s of its 435.

| Stage | Agents, cores | Optimizing compilers, cores |
| --- | --- | --- |
| Joining | 10 to 16 | 5 to 8.5 |
| Loading | 12 to 23 | 4 to 5 |

A second run, at `773c6a5b`, was to raise the load in steps from 2 to 25%, also with `read_batch: 16`. It joined in 145 s, and then one process's load timed out: "no result arrived within update_timeout".
Its vCPUs waited for 94 s of 207, and five hosts had lost their primaries for late saves on the shared disk. I did not trace it, so a regression between the two commits is not excluded.
**No load that this cluster holds untuned is known.**

The machine is thus saturated before the first read. A profile of 32 processes on 4 cores, while they loaded, shows cold code and no dominant method:

| Part | Share of the CPU time, % |
| --- | --- |
| The optimizing compiler; the first-tier compiler | 33; 10 |
| Agents without a role; relays; owners | 15; 11; 11 |
| The log's two threads; the timestamp thread; the watchdog | 7; 3; 3 |

Only 13 to 23% of an agent's samples were in optimized code, against 55% in interpreted or first-tier code for agents without a role and owners. Applying frames took 18% of a relay, so the 60 copies are not yet the limit.

| Memory, at a quarter of the load | GiB |
| --- | --- |
| Anonymous mappings of 3 to 100 MiB: mostly `malloc` arenas, and the owners' rows | 48 |
| 60 copies | 26 |
| Heaps | 19 |
| Smaller mappings; compiled code; class archives | 7; 4; 3 |
| Rings | 5 |
| Total | 112 |

The runner now divides 24 GiB of heap reserve between a machine's workers, 102 MiB each instead of 896, and the kernel killed none. **Wrong guess:** that the heaps were the largest part.
A JVM has a dozen arenas of 5 to 25 MiB, far more than native memory tracking shows in use, presumably from the compiler threads' peaks. With 32 processes, one run each, those mappings took 5.5 GiB if each JVM saw 32 processors,
4.2 if it saw 4, and 3.1 with 32 and `-XX:TrimNativeHeapInterval=10000`. That flag would save about 18 GiB of 112. The runner does not set it, because an untuned worker has no option but its heap size.
