# Runs on real machines

## Problem

Everything before ran on loopback. These runs used cloud VMs with a 1 to 3 ms round trip, four processes on each, 2M
keys and a cluster secret. The VMs' network is a user-space tunnel that takes their own cores: about 70 us per packet,
and 0.3% of a core per MB/s. Their speed varies: in most runs a few lost 10 to 60% of their time to other tenants.

Every row is one run, merged with `./stategrid check`. Changes were not timed alternately, and the slow VMs differ from
run to run, so only large differences mean anything. Most 60-VM runs ran beside a second cluster. [The manual](../decisions/tuned-cluster-figures.md) has the final runs, which [the last section](#repeat-at-bb920c9) discusses.

## Faults on 7 VMs of 4 cores

100,000 updates/s and 2M reads/s. The faults came from outside the processes.

| Run | Result |
| --- | --- |
| No fault | No violation. 97.8% local, update p99 145 ms; a third of one VM's time was stolen. |
| Splits of 2/5 and 3/4, one-way splits in each direction, host pauses of 1 and 7 s, power loss of a host, wall clock steps of +30 and -30 s, a destroyed host | No violation in 8.9M updates. A minority side had over 90% local reads again 3 to 4 s after healing. After the power loss, 8 to 18% of one host's reads were refused for 6 s; that was not traced. |
| `fsync`: power loss of one host, 20 s later of all | No violation in 3.5M updates, but the restart took 35 s. |

**The 35 s.** A restarted replica has no log tail, so a backup that is one entry behind needs a snapshot before the
epoch's first commit. That snapshot queued behind those of 28 copies. The new primary reported no progress meanwhile, so
the coordinator replaced it after 3 s and 6 s, and the transfer began again. Now replicas take turns with all copies
together, a backup's chunks count as progress, and the wait for restarted replicas ends only when they are usable.
A second run, at an MTU of 1,500 bytes, still took 34 s. So these changes show no gain, and the 15 s goal is missed on
these VMs. In the first run, replicas also took up to 10 s to load from disk, and a rebalance overlapped the restart.

## 60 VMs of 4 cores

400,000 updates/s and 20M reads/s unless stated, for 25 s. No run had a violation.

| Change | Updates/s | Local reads | MB/s received: median, worst host |
| --- | --- | --- | --- |
| None | No cluster formed | | |
| Ask a twelfth of the seeds in each heartbeat | 222,000 | 10% | 95, 153 |
| The same at 100,000 updates/s | 100,000 | 63% | 30, 114 |
| Packed frames; held reads; load threads wake less often | 290,000 | 14% | 75, 151 |
| The same with a 4 ms tick, set by hand | 283,000 | 12% | 68, 132 |
| Fetch only the gap (2 ms tick) | 277,000 | 20% | 50, 142 |
| The same on ZGC with a 60 ms release delay | Had not ended after 130 s | | 37, 133 |
| Repair once per host; 4 ms tick; 19 s of compiler warm-up | 389,000 | 33% | 38, 114 |
| The same at 100,000 updates/s | 100,000 | 84% | 12, 35 |
| Unpack once per host; gap buffers off the heap; release delay up to 48 ms | 403,000 | 64% | 39, 120 |
| The same code on 60 VMs of 8 cores | 400,000 | 98.8% | 35, 42 |
| At most 16 reads sent per partition (`full.yaml`) | 366,000 | 61% | 36, 139 |

- **No cluster.** A creator needs grants from a majority of the seeds within 3 s, and asked one seed per 40 ms.
- **Bytes.** The design assumed 48 bytes per update. An entry has about 190, which is 76 MB/s into every host.
  `FramePacker` ([since replaced](frame-encoding.md)) XORs each entry with an earlier one of its length and drops the zero bytes; all traffic together is now
  86 bytes per update and host. LZ4 was not tried: a frame has only about 10 to 25 entries. Unpacking was a quarter of
  each agent's profile, so the relay now does it for its host.
- **Repairs caused the collapse.** One lost packet made four copies each fetch everything up to the primary's newest
  entry, unpacked, although most of it was buffered or in transit: about 200 KB per repair. Now only the gap is sent,
  packed, once per host. The buffered entries were on the heap, where they caused collector pauses of up to 950 ms in
  processes that were already behind.
- **Forwarded reads.** 800,000 a second went over the same congested path as the late frames. Staleness counts from the
  start of a call, so a held read is now answered locally once the closed timestamp reaches that start. It needs no
  message. In a healthy run, 0.5% of the misses still go to a primary.
- **Wrong guess:** that compression or a longer tick would end the collapse. Neither did anything until the repairs
  were bounded.

What is left is CPU. A healthy host uses 2.8 cores at the median: 1.0 in four agents, 0.6 in the load threads, 0.9 in
the tunnel. On the slowest tenth of the VMs that does not fit in 4. Each is a primary and the intermediate hop for seven
others, so a saturated host spoils about 3% of all reads besides its own. Not built: moving both roles away from a host
that is slow but alive, and leaving results and replicas-only rows out of the stream.

## A 25 s outage of the hot key

In the first three runs of `full.yaml`, the hot partition was out for 25 to 33 s, until the load ended. One of them had
a 2 ms tick on 8 cores: update p50 was 40 ms instead of 55, but at 6,700 packets/s one VM's tunnel fell behind.

The counters point to one cause. A paused primary diverges and needs a snapshot, as does a backup that falls behind the
log tail. The hot partition holds over a million execution ids, and a snapshot moved one 56 KB chunk per request, which
at two ticks of 4 ms is 7 MB/s. When the host crash came, the only possible backup was still loading. A replica now gets
one chunk per 0.5 ms of tick for each request, and its first checkpoint is written in steps that grow likewise. In the
next run the backups were restored in 7 s, and the crash cost 281 ms.

After the pause of that run, the new epoch was active within 0.2 s, yet one process was out for 1.2 s. Heartbeats of the
paused relay's siblings were late too, so its host's link was probably congested by repairs and the snapshot. Not traced.

In the next run, all four processes of that host had almost no local reads for 3 s. Untried: a relay that was paused
could leave the role to its sibling until it has caught up.

## Copies that never recovered from a split

After a 4 s split of 20 against 40 hosts, 199 of 240 processes had no copy of the hot partition until the load ended, a
minute later. They all took turns at the primary's two chunks per duty cycle. Each response carries at most 200 KB of
entries, and the partition wrote about 10 MB/s, so every transfer fell behind the log tail and began again. Transfers in
progress now come first. In the same test, 236 processes had every copy at the end, most of them 45 s after the healing.

That is still slow, and a host that restarts empty did not join within the remaining 23 s of load. Each process loads
its own snapshot, unpacked, with all entries meanwhile. One snapshot per host, beside the pushed stream, was not built.

## Lost runs

The first zero-delay run lost its outputs, and the first direct fan-out run did not start, because the test script moved
on too early. Runs at 6, 15 and 30 hosts were made three times: before the limit on sent reads (98.6, 90.9 and 69.1%
local), once cut short in the same way, and as in the manual.

## A group of two voters

Seeds 71934 and 93339 of the simulation: a voter with a full disk was removed although nobody could replace it. The loss
of another voter's disk then left no majority. Such a voter now stays, like an absent one.

## From saturation to 99% on 4 cores

Each table row is one run of 60 VMs with 4 cores at the full load, and none had a violation. Runs in one block used the
same VMs, but which VMs are slow changes from minute to minute, and that moves the local share by a point or more. The
runs were not repeated alternately. A temporary patch recorded the age of every primary's newest frame in every process.

| Block | Change | Local reads | Update p50; p99 | Busy cores, median |
| --- | --- | --- | --- | --- |
| 1 | None | 41.7% | 260 ms; infinite | 2.9 |
| 1 | Receive every 1 ms (relay) and 2 ms (others) between ticks | 38.2% | 317 ms; infinite | 3.0 |
| 1 | Also: load threads at idle priority, other threads at niceness 10 | 81.9% | 78 ms; infinite | 2.9 |
| 2 | Also: the conflated stream, and clock probes every 400 ms | 93.8% | 58; 535 ms | 2.7 |
| 2 | Also: each process pinned to one core | 97.0% | 59; 209 ms | 2.5 |
| 2 | Not pinned; niceness 15 for the load; a 6 ms tick | 96.8% | 62; 177 ms | 2.4 |
| 3 | Pinned, niceness 15, a 4.8 ms tick, detours and handoffs around slow hosts | 99.4% | 54; 84 ms | 2.4 |
| 3 | The same without detours and handoffs; its slowest VM was much slower | 97.5% | 65; 224 ms | 2.5 |
| 4 | With them; a single stall counts for at most 20 ms | 99.5% | 54; 82 ms | 2.4 |
| 5 | The same code | 99.4% | 59; 95 ms | 2.4 |
| 6 | The stall measurement starts again when a process becomes the relay | 98.9% | 51; 95 ms | 2.4 |
| 7 | Two ticks of margin in the release delay | 99.2% | 65; 129 ms | 2.3 |

## Where the time went

A profile of 9 VMs at 200,000 updates/s showed no waste to remove. The load threads took 0.7 cores, three quarters of it in reads that
cost about 1.5 us with their checks, mostly in cache misses; their wake-ups were a tenth. Agents took 0.75, the tunnel 0.4, and the compilers,
collectors, disk and history threads 0.15 together. **Wrong guess:** that spinning, the checker or the JIT hid a core.

The cause of the collapse was waiting, not work. With a core idle on average, the agents of a host spent as long in the
run queue as running. A late agent makes reads miss, a missed read costs the agent more, and a lapped ring is repaired
over the same link. Priority broke that loop, and pinning cut the agents' waiting by another fifth.

The tunnel costs about 0.02% of a core per packet/s in each direction together, and 0.35% per MB/s. So the tick went
from 4 to 4.8 ms, and probes of slow links from 100 to 400 ms, which saves 340 of 3,900 packets/s.

## Receiving between ticks

A frame waited for four ticks, but only two of those waits save packets. Cycles that receive and deliver without sending
shorten the other two, at a cost of about 0.07 cores. Their gain was not measured alone, because block 1 was saturated; the
share of frames older than 12 ms fell from 94 to 87% there. Aligning the ticks of a row, and acknowledging appends at once,
were estimated at 1 to 3 ms each and not built: the jitter is as large, and the second adds a quarter more packets.

Update p99 of 50 ms is out of reach this way. Request and commit take 27 ms at the median, a frame is over 20 ms old 4% of
the time, and the slowest VM alone makes 1.7% of the calls.

## Slow hosts

A slow host costs three times its share of reads: as a reader, as a primary and as a hop. Each relay measures for each
neighbour how often its newest packet is over 18 ms old. If two thirds of its links are late, the cause is the host
itself. From 2.5% of the time on it tells its neighbours, which send a second copy of their frames around it. From 6% on
the coordinator swaps its primaries with backups, which moves no data. Sending every frame on both routes would need no
detection, but doubles the bytes, and at an MTU of 1,500 the packets.

- **The first version flagged nearly every host**, and caused 39 handoffs in 30 s. One long collector pause was enough,
  so a stall now counts for at most 20 ms. That was the wrong guess: there were still 37. A sibling kept its measurement from
  the start of the JVM, and reported it whenever it was the relay for a moment. After that fix there were 3 in 15 s.
- **Those handoffs exposed two defects.** A handoff could [truncate the old primary's log](state-transfer.md#many-copies-at-once),
  and the host crash then found the hot partition without a backup, for 6.9 s. In block 4 the pause cost 5.3 s, probably
  also a snapshot; the host that had the counters was killed, and it did not recur in 11 later pauses.
- **Backups were replaced after short stalls**: 32 new epochs in 20 s, each of which interrupts reads. The timeout is now
  at least 80 ticks.
- **A paused relay** now leaves the role to its sibling until a second after its backlog is gone.
- **The release delay** covers all but a sixteenth of the copies, and at least 16 are ignored. From 100 copies on it has two
  ticks of margin. By the measured ages, that halves the stale reads, for 10 ms of update latency. Reads come first.

What remains is the slow VM's own reads and updates. Two owners also stalled for 300 ms in block 6 without a collector
pause; that was not traced. The collector's thread has kept its normal priority since then.

## Catching up

[The changes to transfers](state-transfer.md#many-copies-at-once), measured together:

| Case | Before, on 8 cores | After, on 4 cores |
| --- | --- | --- |
| Local reads after a 20/40 split of 4 s | 98% on most hosts after 45 s | 98% after 13 s with a filter in the processes; 99% after 11 s with a real split |
| A host rejoins empty | Not within 25 s | 19 to 24 s; 17 to 19 s |
| Power loss of 7 VMs with 4 cores in `fsync` mode | 34 s | 20.5 s; 18.7 s at `e49b710` |

In that restart, the disks are read after 3 to 9 s. The rest is loading copies, with no idle time: the compilers take a
quarter of the cores, and cold agents are falsely suspected, which restarts transfers. **Wrong guess:** that rebalancing
caused those restarts. Holding it back for 12 s gave 22.8 s, and was not committed. A JVM that starts with compiled code
or saved profiles was not tried.

## Several owners per host

With `owners_per_host=4` and 60 partitions, all of them sat on a quarter of the hosts: 82% of reads were local. Every host's
first owner is now used first, which makes that setting equal to the default. With 240 partitions, every process is an owner,
and sends its own frames and appends: 3.4 busy cores instead of 2.3, and 93.6% local.

## Repeat at bb920c9

Since `e49b710`, the coordinator delays failovers while several primaries report pauses, it confirms a slow host for
1.5 s, and the release delay is at most 10 ticks. The question was whether that lengthens outages. Each row is one run of
`full.yaml` on 60 VMs of 4 cores, and none had a violation. The slowest VM lost 41 to 53% of its time in the runs at `e49b710`,
and only 10 to 14% in the others, so the better steady phase cannot be credited to the code.

| Commit and setting | Local reads: steady; with faults | Update p50; p99 | Outage: pause; crash | Primary changes (failovers): steady; with faults |
| --- | --- | --- | --- | --- |
| `e49b710` | 99.26; 99.44% | 61; 114 ms | 426; 486 ms | 7; 5 |
| `e49b710` | 99.21; 99.18% | 59; 112 ms | 542; 809 ms | 5; 5 |
| `e49b710` | 99.73; 99.71% | 60; 86 ms | 240; 282 ms | 2; 5 |
| `bb920c9` | 99.92; 99.75% | 63; 90 ms | 435; 301 ms | 0 (0); 5 (2) |
| `bb920c9` | 99.91; 99.24% | 57; 78 ms | 888; 242 ms | 0 (0); 15 (2) |
| `bb920c9` | 99.95; 99.74% | 60; 79 ms | 472; 261 ms | 1 (0); 10 (4) |
| `release_delay=22ms` | 98.48; 94.51% | 47; 91 ms | 1,471; 7,287 ms | 0 (0); 8 (4) |
| `tick_interval=3ms` | 99.73; 99.12% | 53; 76 ms | 354; 300 ms | 0 (0); 7 (2) |
| `tick_interval=2ms`, `release_delay=16ms` | 84.25; 85.76% | 40; 116 ms | 528; 520 ms | 22 (0); 9 (2) |

- **Outages are not clearly worse.** The crash cost less, and the pause somewhat more. No warm-up or steady phase had a
  failover, not even with the 2 ms tick. The first run at `bb920c9` counted two more outside its phases.
- **The 888 ms.** The machines' outage records put its start at 58.0 s, and the pause lasted from 55.0 to 55.3 s. On other
  hosts, outages that began in the pause took at most 452 ms. From 57 to 61.5 s, hundreds of outages of 200 to 450 ms came in
  four bursts, and only 2 of the phase's 15 primary changes were failovers. The third run has one such burst, at 57.4 s.
  A guess, not traced: the repairs after the pause congest links, hosts declare themselves slow, and their primaries move.
  The workers' logs have neither the reason for a handoff nor the accusation delay.
- **The 7.3 s.** The hot primary's VM used 3.5 of its 4 cores before any fault. After the pause, that process needed 252
  repairs and three replica snapshots. The crash of the next primary's host then stopped the partition for 6.5 s, and 85,141
  low-priority updates were refused. That fits an epoch that waits for a backup's snapshot, as in the
  [6.9 s above](#slow-hosts). The accusation delay is at most 2 s. One run cannot show whether the setting contributed.
- **Update p99.** A fixed release delay lowers the median by what it removes, but not the p99, and it costs the local reads.
  A 3 ms tick gains about 7 ms at the median for half as many packets again, and its release delay sits at the limit of 30 ms.
  At 2 ms the median host uses 3.0 cores, and its agents wait over twice as long for one. The defaults stay.

Simulator seeds 1 to 100,000 passed on the same VMs, in 33 to 101 s on each. Seed 5 passed with 1,000 processes.

## With the relief of saturated owners

Three runs of `full.yaml` each, on different sets of 60 VMs, so this is not a controlled comparison.

| | `bb920c9` | `0d0b913` |
| --- | --- | --- |
| Steady local reads, % | 99.92; 99.91; 99.95 | 99.88; 99.86; 99.95 |
| Steady update p99, ms | 90; 78; 79 | 89; 93; 84 |
| Primary changes, steady | 0; 0; 1 | 1; 5; 0 |
| Primary changes, with faults | 5; 15; 10 | 9; 11; 24 |
| Outage after the pause, ms | 435; 888; 472 | 368; 318; 1,780 |
| Outage after the crash, ms | 301; 242; 261 | 513; 328; 7,870 |

Over 90% of the saturated windows came before the end of the warm-up. In the third run, the paused process's VM had all four cores
busy, and that process loaded three snapshots. The five most saturated processes were all loading snapshots, and four of them opened 3 to 6
epochs each. `bb920c9` had a similar outage of 7.3 s with a fixed release delay, but it is **not excluded that shifting
primaries makes such outages likelier**. The logs give no reason for a handoff. The next step is to log it, and to alternate both
commits on one set of VMs.
