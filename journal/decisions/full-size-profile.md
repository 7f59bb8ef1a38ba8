# What the new data path gains at full size, and what limits it

All runs are `medium.yaml`, untuned, on 32-vCPU AMD EPYC virtual machines with 16 physical cores. Rows of one table alternated on one machine. None had a violation.
CPU wait is the time for which the virtual CPUs waited for the host's, in a run of about 55 s.

## Problem

Each step had a clear gain in one JVM: the overlay halved a read, frames decoded in half the time, and the disk log had half the bytes.
At full size, the first of them changed almost nothing.

| Commit | CPU wait, s | Local reads, % | Update p50, ms | Cores | Read, ns | GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `d46833d6`, private copies | 68, 34, 224 | 92.5, 96.1, 78.1 | 122, 168, 4,130 | 27.7, 29.2, 26.6 | 666, 692, 757 | 20 |
| `0c624b1b`, one copy and a standby for each host | 38, 11, 186 | 99.4, 98.9, 94.1 | 29, 16, 422 | 28.2, 27.5, 28.1 | 667, 646, 728 | 16 |

With the overlay, flat tables and the event-driven agent (`5042a182`), I varied the tick:

| Tick | CPU wait, s | Local reads, % | Update p50, ms | Cores | Relays' cores | Read, ns |
| --- | --- | --- | --- | --- | --- | --- |
| 0.48 ms | 195, 118, 60 | 94.8, 77.0, 97.3 | 209, 394, 31 | 28.4, 28.4, 27.8 | 4.2, 3.8, 4.7 | 607, 667, 601 |
| 1 ms | 67, 32 | 97.4, 97.0 | 52, 30 | 26.7, 27.4 | 3.8, 4.0 | 608, 606 |
| 2 ms | 74, 75 | 94.8, 95.2 | 42, 45 | 27.1, 28.5 | 3.5, 3.4 | 624, 600 |

The default for this cluster became 0.96 ms. The CPU wait differs too much for these rows to prove more than a saving of about one core.

## The product's gain, with one generator

The runner became cheaper meanwhile. So `87ba0a6d` ran with the packages `worker`, `history` and `workload` of the baseline's runner. The CPU wait was 1 to 3 s.

| | Local reads, % | Updates/s, thousands | Update p50; p99, ms | Cores | Read, ns | Allocated for an update, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline `23224a42` | 95.0, 95.6, 95.1 | 351, 367, 375 | 277, 201, 186; infinite | 28.9, 29.7, 30.2 | 648, 679, 694 | 1,143, 926, 968 |
| `87ba0a6d` | 98.2, 99.1, 98.5 | 400 in all | 16, 17, 17; 424, 226, 250 | 25.6, 26.4, 26.4 | 571, 578, 586 | 344, 356, 370 |

With [its own runner](generator-cost.md), `3f4b9cab` took 24.4 to 24.5 cores in five runs on another machine. So about half of the saving in cores is the runner's.

## Where the cores go

A sampling profile of all 24 processes at `615f4cd9`, with 27 cores in use:

| Part | Cores | Largest items |
| --- | --- | --- |
| `tryRead` | 9.4 | Waiting for the slot 4.6, the clock 1.1, searching the overlay 0.9; the rest is flat |
| The runner | 5.6 | Drawing keys, taking answers, completions and checks, about 1 each |
| Six relays | 3.9 | Transport 1.2, applying 1.0, promoting 0.7, decompressing 0.3 |
| Six owners | 3.5 | Flat: requests 1.0, backups 0.6 |
| Compilers | 1.1 to 2.2 | Before [the inlining limit](compiler-load.md) |

**My wrong guess was that the slot's cache miss explains a read, so that batches or a lower rate would end the saturation.** At `615f4cd9`, with a tick of 1 ms:

| Variant | CPU wait, s | Local reads, % | Cores | Read, ns |
| --- | --- | --- | --- | --- |
| 8M reads/s instead of 20M | 168, 240, 23 | 96.8, 89.8, 99.1 | 22.4, 21.9, 22.1 | 780, 774, 757 |
| 20M reads/s in batches of 16 | 288, 39, 183 | 49.1, 99.4, 84.2 | 24.7, 23.5, 27.8 | 504, 459, 539 |

A read is dearer at the lower rate, and batches save only a quarter. A relay spends 1.8 us on an update, several times its cost in one JVM. All code is slower here.
I attribute that to shared physical cores, and to cold caches and predictors after each wake-up; the machines have no hardware counters to confirm it.
The most read rows are also the most updated, so even they probably miss. Instruction counts and touched cache lines therefore matter as much as the slot.

The 49% run began with a backlog and never recovered. On a host that withholds CPU time, overload can still sustain itself.

## What makes the tail

Most seconds have 99.5 to 99.9% local reads, and a few have 95%. A temporary thread in each process sampled the agent's stack and scheduler statistics
whenever a duty cycle lasted 9 ms. Five runs of `3f4b9cab` with a CPU wait of at most 2 s had an update p50 of 14 to 15 ms, and a p99 of 75, 100, 126, 129 and 279 ms.

| Cause, in 15 s | Count | Duration |
| --- | --- | --- |
| A copy changes hands without a fault; its new writer runs cold code, and another process starts an import | 0 to 2 | 45 to 139 ms |
| Young collections, in any process | 12 to 15 | About 10 ms, up to 50 |
| A collection for class metadata, then a remark | 1 or 2 | Up to 27 ms each |
| `getStatistics` at the start of a phase, in cold code on the agent | In several processes | 15 to 20 ms |
| Cold planning code on the coordinator's agent | A few | 13 to 16 ms |

[The takeovers were then changed](host-copy.md). One quiet run of `3cb1cd10` still had a second with 92% local reads and an update p99 of 359 ms, and was not traced.

An owner's pause of 10 ms makes a sixth of all reads stale unless the release delay covers it. That keeps the delay, and so the median update, above 10 ms.
A p99 of 5 ms needs owners and writers that allocate nothing and run no cold code, and idle cores for them.

## Beside the peers

The peer comparison has 12 hosts with one process each, so the shared copy gains nothing there. One machine, in turn; the CPU wait was at most 9 s.

| | Highest rate, k updates/s | Update p99 at that rate, ms | Blocking update p50, ms | Cores while blocking | Read p99 at 20,000 updates/s, us |
| --- | --- | --- | --- | --- | --- |
| Baseline | 1,336 | 138 | 2.79 | 4.5 | 2.4 |
| `8e53d417` | 1,444, 1,501, 1,552 | 281, 204, 212 | 0.28, 0.26, 0.27 | 14.4 to 14.7 | 2.1, 2.0, 1.9 |
| Hazelcast | 176 | 1,036 | 0.79 | 16.2 | 1.7 |
| Coherence | 143 | 1,342 | 0.86 | 10.8 | 1.1 |

The blocking update is ten times faster, at eight times the rate and three times the cores. The highest rate gained only 12%, and its p99 got worse while its median
fell from 28 to 12 ms. Each update is still applied by 12 agents that also own partitions; twenty times the best peer needs 6 us for each update instead of 13.8.

## More owners for the peak

`medium-peak.yaml` at `47f1a00b` acknowledged 439, 538 and 340 thousand of 2M updates/s, with 91, 92 and 86% local reads. With `owners_per_host=3` it
acknowledged 562, 631 and 539 thousand, with 53, 58 and 60%. The machine was saturated in both, so the default stayed 1.

## After the second round of tuning

`fb9d6500` against `3e3f2aaf`, alternating, each with its own runner. The later runner draws a read 35 ns cheaper, which is 0.7 of the cores saved, and spreads its
periodic reports over 50 ms; that change was not timed alone. Three of the six runs waited for the CPU for longer than their 55 s, and were not repeated.

| Commit | CPU wait, s | Local reads, % | Failed updates/s | Update p50; p99, ms | Cores | Read, ns | Allocated for an update, bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fb9d6500` | 59, 66, 14 | 96.4, 97.8, 99.3 | 6,446, 22,883, 138 | 148, 166, 21; infinite, infinite, 688 | 28.6, 28.4, 26.0 | 618, 635, 583 | 320, 251, 169 |
| `3e3f2aaf` | 82, 43, 2 | 99.75, 99.83, 99.75 | 2,119, 4,901, 1,185 | 19, 15, 14; 212, infinite, 163 | 23.7, 24.1, 23.7 | 530, 527, 495 | 44, 46, 49 |

The gain is in the tail and in robustness, hardly in the agents: owners still take 3.5 to 4 cores, and relays with their standbys 4.8. Each gain of 10 to 20% in one JVM
([promotion](promotion.md), [the row path](owner-row-path.md)) vanished at full size, probably because an agent that is cheaper for each update runs more, smaller cycles.
[A read](direct-reads.md) waits about 240 ns for one cold line.

The quiet run refused 1,185 marks a second, where three runs of an hour before refused none. Its owners took 3.5 cores and its processes without a role 1.1, so an owner
may have lost its primaries in the warm-up. Runs of `medium-peak` and `medium-orders` logged "is slow: it stalls" for hosts without a fault. I did not trace it.
`medium-peak` fell from 686,000 to 588,000 updates/s, and `budget blocking` rose from 1.0 to 2.2 ms; each is one run, on different machines, and is not traced either.

With `release_delay=0`, 4% of the reads were local, and updates still had a p50 of 8.6 ms and a p99 of 24. So the delay is not all that keeps updates from 5 ms.
After five times the load for 5 s (`medium-overload`), the throughput was 473,000 updates/s with 77% local reads, and the last phase had a p50 of 14 ms and 496 failed updates/s.

No cluster of machines was measured: a read and an update still cost 1.7 and 2.2 times their budgets, so one machine has not yet left a question that needs more.

`RowMemoryTest.restartsWithEveryRowUnderLowerLimit` expected a backup to free deleted rows within 20 ms, although it applies them up to 50 ms late. It failed on two commits once the
backups' batches had doubled, with the last three rows freed after 22 ms. It now allows 55 ms for that, and still requires the next write to be accepted after 20.

## After the last round of tuning

[The manual](../../docs/internals/performance.md) has the figures of `c312474c`. This section has what they do not show.

**The CPU time did not halve.** With one generator, it fell from 28.5 to 24.7 cores while the cluster applied half again as many updates, and the cheaper generator saves about 1.5 more. The gain is that the load now holds untuned.
Five of those eight runs waited for the CPU for longer than they lasted. They were not repeated.

**The first baseline, tuned, still has half the update latency on the same cores.** Pinning and priorities give its agents a core at once, and `--tuned` no longer gains anything. I did not trace that.

Two targets that single runs had met were missed when I repeated them, by the earlier commit too. So they had depended on the machine, or on the scenario's retained heap:

| Alternating on one machine | `ccd9a9b2` | `c312474c` |
| --- | --- | --- |
| Local reads while allocating 50 MiB/s, with 128 MiB retained; once 99.6% | 94.8% | 97.4% |
| A backup at the target load; once 9.7 s | Over 16 s | Over 16 s |

Both backups outlasted their scenario, whose end stopped the cluster, and failed with a timeout.

`medium-maintenance` refused 41,500 marks a second 20 s after its last fault, in a quiet run. A disturbed run with the coordinator's log showed saturated owners that shed one partition at a time, to owners that then became saturated themselves.
Its last 20 moves, within 12 s, were all of that kind. Placement by partition count and shedding by saturation are still two planners; one that places by the measured load is the next step. That run also took 357 s instead of 139, which I did not trace.

A run of 5.5 minutes at `ccd9a9b2`, whose vCPUs waited 2,645 s, had 57% local reads and 45 failovers in its first minute. It returned to 99.76% once the machine did, with no violation.

The simulator took 0.27 s of CPU time for a seed with 4 threads, but one JVM with 28 threads used only 15 cores, a quarter of that in the kernel. Several JVMs on separate ranges of seeds are faster.
