# From 3% local reads to 99.8%

## Problem

The first run of `medium.yaml` had no violation, and was useless: 55,000 of 400,000 updates/s, 3% of reads local,
358 false failovers in one run. On an idle machine it reached 250,000 to 320,000 updates/s and 13% to 27% local.

Unless a row says "idle", its figure is one run with 5 hosts on 26 cores at the same load per process, while other
work used the remaining cores. Those figures show direction only.

## What this hardware costs

Measured with small C programs on the 32-core EPYC virtual machine:

| Step | Cost | The design assumed |
| --- | --- | --- |
| A load that misses L2, with or without huge pages | 160 to 230 ns; L3 barely helps | a whole read of 90 ns |
| Sleeping and waking, CPU time | 14 to 62 us, depending on the host's other tenants | 20 to 35 us |
| The same while another thread keeps the core busy | 30 us | |

So a 250 us tick costs a fifth of a core before any work, and every pointer that a duty cycle follows can cost
170 ns. The kernel also packs threads onto few cores: runnable threads waited 8.9 core-seconds a second while 4.6
cores were idle.

## The collapse

1. 24 JVMs compile at once when the load starts, about 8 s of C2 time each. Until then the code is several times slower.
2. A primary ran every waiting request in one duty cycle, so cycles grew to 50 ms.
3. Heartbeats stopped, copies went stale, and every read was forwarded to the same primary.
4. Leases expired, partitions moved, and snapshots added to the load. The backlog never drained.

## Changes, in order

| Change | Result |
| --- | --- |
| A 200 us scheduler time slice for the agent (idle, 3 runs each) | 22.9% to 25.3% local, inside the range: no gain while saturated |
| Pinning threads alone | 42% local, still collapsed |
| A time share per duty cycle for requests (`AdmissionQueue`), retry timeouts that follow the queueing delay, no per-cycle work for idle channels and waiting reads, a compiler warm-up at a tenth of the load, the Serial collector with huge pages instead of ZGC, a 500 us tick. These went in together. | Holds the load; 87% local, update p99 1.5 s |
| Pinning threads, on top of that | 97%, 277 ms |
| Backups acknowledge first and apply later | Owner's agent 80% to about 75% of a core |
| 30 partitions instead of 128 | Agents 8.0 to 7.3 cores. The default became 60. |
| `-XX:PerMethodTrapLimit=0` | No more 250 ms slow spells after deoptimisation; the first seconds went from 78-85% to 99.7% local |
| Other threads off the owners' cores; forwarded reads held while waiting is faster | Update p99 265 to 19 ms, 98% local |
| Agent at a higher priority than the thread that shares its core | Duty cycles over 4 ms: 1,098 to 202 |
| The release delay follows the primary's own cycle time (idle, 3 runs each) | 94.1% (92.8-96.7) to 99.2% (98.9-99.5) local; update p99 189 to 61 ms |
| Batched row writes, `apply-path.md` (idle, 3 runs each) | 99.71% to 99.80% local; update p99 15.7-177 to 8.1-11.6 ms; 28.3 to 22.9 cores |

## Wrong guesses

- **"Sleeping loses the L2 cache."** A walk over 500 lines after a sleep took 9 to 16 us, against 6 us on a busy core.
  The wake-up itself was the cost.
- **"The disk is too slow."** It wrote 1.7 GB/s when measured alone. Its writer thread was starved of CPU.
- **"A lower priority for everything but the agent always helps."** On 2 cores it starved the load threads and the
  compiler. It is now used only together with pinning.
- **Pinning changed `availableProcessors()`.** The JVM reports the calling thread's cores, so the pinned load thread
  saw one core and polled every 2 ms. That added to the update latency of the baseline.

## Twelve members, closed loop

The comparison benchmark first reached 790,000 to 850,000 updates/s with 17 of 22 cores in use. Each agent got only half a
core, because the kernel stacked it with the load threads. A window of 16,384 instead of 4,096 with a 1 ms tick made it
worse: 785,000/s and 64% local. Giving each agent its own core, and scaling the tick with the number of neighbours (250 to
540 us at 12 hosts), went in together: 1.0 to 1.3M/s beside other work, with some disk stalls, and 2.2M/s on an idle machine.

## 200 random faults

`medium-random-faults.yaml` with seeds 11 to 14, on a machine that was busy with other work: 200 faults, 145M updates and
5.7 billion reads, with no violation. Only 81 to 92% of reads were local, and over 1% of the offered updates ended without
an acknowledgement.

## A stalled disk in the 30-minute run

Six minutes into `medium-long.yaml`, the staging rings of three owners filled, at a time when another JVM ran on the machine,
probably on the disk threads' cores. The coordinator treats a stalled log as a failed replica at once. It moved the partitions
to processes on the same disk, which cost 162 replica snapshots and 19 s of partial service, with no wrong answer. Disks that
stall together now get 5 s (`false-failover.md`).

Afterwards one owner had 18 primaries and another had 1. Whether that caused the long update tail of the last ten minutes was not
examined.

## The tail of the 30-minute run

A second run had no disk stall and no lasting imbalance was seen, but it had periods of 7 to 28 s with about 90% local reads and
an update p99 of 500 ms, from minute 9 on.

| Guess | Evidence |
| --- | --- |
| Other processes on the machine | Wrong, at least from minute 16 on: they used about a tenth of a core, in good and bad seconds alike. |
| Stolen time, disk writeback, memory reclaim | None in most bad minutes. The disk wrote 290 MB/s throughout. |
| The processes age | Unlikely. Fresh processes needed 29 cores right after the run, and a run of 50 faults needed 16 an hour later. |
| The machine's speed varies, and an owner saturates | Fits. The same load took 18.5 cores in minute 6 and 26.4 in minute 10, and four different owners had counted saturated duty cycles. Not proven. |

The same scenario on 6 VMs of 8 cores had no violation and no trend either: 96.1 to 98.6% local reads in each minute, and 41 to 42 GiB.
Three VMs had about 99.7% local reads from the first minutes to the last. One slow VM had 79 to 96% from minute 2 on, and the
update p99 of the phases was 0.8, 5.1 and 2.1 s. Ten partitions failed over in minute 2.

That run shows a gap: load balancing starts at 150,000 updates/s on one owner, so a slow owner that saturates at 67,000 keeps its
partitions. [Owners now report saturation itself](saturation.md).

## Failovers when the allocation begins

The runner gave each load thread a niceness of 15. Such a thread needed up to 105 ms to reach a safepoint on a busy core, and
the owner's agent waited there for it, beyond its lease. An owner's agent has a core of its own, so its load thread now keeps the
normal priority. With forced ZGC cycles, one run each, that took the failovers from 10 to none, and no owner's safepoint reached 10 ms.

That did not end them. The next 30-minute run had 20 failovers in two of its allocating minutes. A run of six minutes with
`-Xlog:safepoint` had 15, and three owners needed 51, 104 and 168 ms to reach a safepoint, all within 4 s, with 29 of 32 cores busy.
The allocating thread and the other background threads still have a niceness of 10. A pause beyond the lease is a reason for a
failover, so the grid was not changed.
