# One copy per host

Every process applied every update and kept every row: for 240 processes, 240 copies and 240 agents that woke at each tick. This entry covers the protocol
of the shared copy. It was first built in commit 87df54d, which never shipped; the sections up to "Can the tests fail?" give that build's figures, and
[The port](#the-port) those of the shipped code. [host-copy-layout.md](host-copy-layout.md) covers the mapping and its rows.

## What a read needs from the mapping

| Words | Layout | Why |
| --- | --- | --- |
| Closed timestamps | Dense, 8 partitions in a cache line | Each tick rewrites all of them, so a reading core misses 8 lines per tick for 60 partitions instead of 60. |
| Epoch, root, base version, open time, purge time, clock bounds | One line per partition, under a seqlock | A slot of bounds per remote host would add a dependent load. Drift makes nearly every clock sample a little tighter, so bounds are stored again only after 4 us of change; older bounds stay true. |
| Applied index, primary, time of the last frame | Another line per partition | It changes with each frame, and no successful read loads it. |

The minimum read time stays in each process. The old code skipped a result whose release time the copy had closed. That is wrong now in two ways: the next
copy may not have closed it, and the mapping's lower clock bound can be behind the one with which this process delivered the result.

## The election

Safety needs no election: each copy proves its own freshness, and two writers only cost memory. So it is built from what is cheap for sleeping processes.

- The headers are the state: a term, a heartbeat and a successor. Candidates send the writer one byte twice a second.
- The relay election was rejected as the writer's: it changes after 5 ms, and a new mapping takes hundreds.
- Letting every process race after a delay by rank was rejected: a step must exceed a sleep of 40 ms, so the best candidate being absent costs 60 ms each.
  It remains as the fallback when the named successor does not act.
- A first version handed over as soon as the writer had had three gaps of 100 ms. On six VMs of 4 cores with cold code, that made 48 takeovers and 554 imported partitions, each of which
  deepened the overload: whichever process writes seems to pause. Now a writer must keep pausing for 30 s, the candidate must not have paused at all, and each frame renews the heartbeat. That run was not repeated.
- Silence is counted in the observer's own running time, so a pause of the whole host replaces nobody.
- A mapping is read or imported only if its writer was seen running as a member of this cluster. After a restore, a leftover file can hold another history
  under the same (epoch, index). The price is that a host whose only process restarts loads from the primaries.
- An import may hold rows beyond its applied index. The source publishes the highest index that it has begun to write, and the successor discards the rows if
  the log changes its epoch before that index, which only an accepted loss can cause.

## Outage after a fault of the writer

`java -cp 'stategrid-system-tests/target/lib/*' io.stategrid.systemtests.copy.CopyOutageMain STANDBY 2000000 200000 1`, with the two usual JVM options: one host, 2M rows of
48 bytes (277 MB), 200,000 updates/s, default JVMs whose apply code is cold in a successor. A 32-core AMD EPYC VM with nothing else running, three alternating runs.
The figure is the longest time for which some partition refused `tryRead`, in ms.

| Fault | Without a standby | With a standby |
| --- | --- | --- |
| Pause of 50 ms | 56, 58, 57 | 1.3, 0.7, 1.6 |
| Pause of 1.5 s | 1,130, 655, 755 | 9.5, 11, 11 |
| SIGKILL | 171, 440, 435 | 5.0, 2.4, 1.8 |
| Leave | 11, 4.5, 6.2 | 5.5, 1.6, 2.1 |
| Cores of the writer | 0.31, 0.31, 0.31 | 0.26, 0.23, 0.25 |
| Cores of the standby | | 0.24, 0.23, 0.27 |
| Cores of each other sibling | 0.03 to 0.04 | 0.03 |

The primary was on the same host. With remote primaries, a standby also waits for a sibling to take over the relay, at least 5 ms.

In an earlier series the leaves took up to 39 ms, and the long pauses without a standby 464 to 850 ms. Timing the agent's steps on a loaded machine showed the close of a mapping taking up to 44 ms, since the last close of the file
frees its pages, and readers reopening a retired mapping at every check. The last close now runs on a background thread, and a retired mapping is not reopened.

## Cost

`scenarios/medium.yaml` untuned, with its phases cut to 6 and 7 s, three runs each on the same machine:

| Copies | Resident MiB, 24 processes | Agent cores | Local reads |
| --- | --- | --- | --- |
| Private | 17,979; 18,412; 18,349 | 4.8; 5.6; 6.3 | 24; 31; 32% |
| Shared | 14,373; 12,582; 12,832 | 7.0; 5.9; 5.7 | 30; 26; 28% |
| Shared, with a standby | 15,033; 14,683; 14,491 | 5.2; 6.9; 6.2 | 17; 29; 34% |

Only the memory is a result. The phases were too short: compilers took 8 to 13 cores, every run was overloaded, and none reached its rates. The CPU cost and the read latency
of the three choices were therefore not told apart.

**`standby_copy` is on by default.** Without it, one process's crash or collector pause refuses the reads of its whole host for that long, which private copies never did. It costs
a second mapping and about 0.15 cores more for each host at 200,000 updates/s. Turn it off where many hosts share one machine's memory.

## The standby

1. The first version was woken for each frame, and readers switched to it by themselves and stayed. Its cost was not measured.
2. Now it polls the ring every 10 ms. A reader that is refused by a late writer wakes it, it takes the next term, and the old writer becomes the standby.
   Batches were expected to make it nearly free, but its process used about as much CPU time as the writer's, 10 s after the start. In one run on a busy machine, its agent
   woke 145 times a second and used 0.14 cores, against 5,070 and 0.43 for the writer and 62 and 0.035 for a reader. So the batches work; the rest is in other threads, probably the compiler.
3. Taking over whenever the writer was late changed the leader 1,765 times in 22 s, on three hosts of an overloaded machine. A late writer is usually also the relay, so the standby
   had nothing newer. It now leads only once it has closed later times in most partitions, and not within 100 ms of losing the lead: 19 and 30 changes in two such runs.

## A switch refuses reads briefly

After a switch, the read time is at least `high(switchTime)`. With a release delay below the age of a frame, the new copy has not closed that time yet, so even a planned handover can refuse
reads for up to `max_staleness`. Avoiding it needs a phase in which every read of the old copy raises the minimum read time, and a new proof. One millisecond per handover did not justify that.

## Can the tests fail?

Seeds from 1 on, with one mechanism removed:

| Mutation | Failing seeds | Directed test |
| --- | --- | --- |
| No `high(switchTime)` term | 4 of 400 | `CopySwitchTest` |
| A result that the copy has closed raises no minimum | 4 of 400 | `CopySwitchTest` |
| No check of the used length | 110 of 227 | `CopyReaderTest` |
| No second look at the view's id | 19 of 400 | `LocalReaderTest` |
| An import continues after the written index instead of the applied one | 4 of 400 | |
| The used length is checked before a read, but not after it | 0 of 400 | `CopyReaderTest` |
| No second look at the installed copy | 0 of 400 | `CopySwitchTest` |
| An early read raises no minimum | 0 of 400 | `EarlyReadTest` |

The first mutation passed 500 seeds at first, although they held 1,021 switches. A new writer becomes the relay, so its copy is ahead of the old one. `CopySwitchProbe` now delays its frames by
up to 0.9 ms while both run, and reads on both sides of each switch.

## The port

The port landed in two commits: the mappings (78595492), and the whole package with shared copies as the default (0c624b1b). A step with private copies only was planned
and skipped: once the layout and the listeners had landed, only 19 of 662 simulation tests failed. Six of those assume that every process keeps a copy, or that the
owner relays, and now set `local_copy=private`.

### What differs from 87df54d

| Change | Why |
| --- | --- |
| No `dedicated` setting | A dedicated member is usually the owner too, and the two roles should be apart. Pauses are measured instead. |
| Growth leaves half of the file system free, 64 to 512 MiB, instead of 64 MiB | A `/dev/shm` that was sized for the rings of four processes must still start all four. |
| The host's row budget counts each copy once, in its writer, and the standby always | Dropping the standby when the host is full frees memory, which starts the standby again. Only a process's own limit, which no role changes, ends it. |
| A saturated owner keeps its standby | It is the standby only on a host of two processes, and then pays what every process paid before. A new import after each backoff would be more work. |
| The test for a live writer locks the open descriptor | One system call instead of three and a path, and a deleted file no longer looks like a dead writer. |
| The fetch scheduler outlives its writers, and their request ids keep rising | Its buffers come from a pool that never frees them. A primary ignores an id below that of an unfinished transfer, for seconds. |
| An import keeps its source's time of the last frame | With the present time, callers sent to a primary that had been silent for long, and got `UNKNOWN` instead of `NOT_APPLIED` (`BackPressureTest`). |
| The checks during a stall slow down from 0.5 to 10 ms | Each wakes every reading process and the standby, on a host that may only be short of CPU time. Not measured by itself. |
| An owner is named as the successor only 150 ms after its first report | See below. |
| A host's next owner is a process that writes no copy | In a run of `medium.yaml`, two hosts replaced their standby while primaries moved, probably because it had become an owner. `OwnerChoiceTest` shows the mechanism; it was not measured at full size. |

A wrong guess: `max_staleness` was added to the key of a mapping, because the writer asks for the release delay. The catalog already makes it equal everywhere.

### Cost

`medium.yaml`, untuned, on a 32-vCPU machine, alternating d46833d6 (private copies) and 0c624b1b. Processes without a role still ticked then.

| Copies | Local reads, % | Updates/s, thousands | Update p50, ms | Cores | Resident MiB |
| --- | --- | --- | --- | --- | --- |
| Private | 92.5, 96.1, 78.1 | 343, 369, 269 | 122, 168, 4,130 | 27.7, 29.2, 26.6 | 20,000 to 20,300 |
| Shared, with a standby | 99.4, 98.9, 94.1 | 395, 396, 336 | 29, 16, 422 | 28.2, 27.5, 28.1 | 16,100 to 16,300 |

Both saturate the machine, so the cores show no gain: with 4 processes a host, two copies replace four. The resident figure counts shared pages in each process that touches them.

`CopyOutageMain STANDBY 2000000 200000 3` as above, but on 4 cores of a machine whose load average was 33 to 45, so single figures are noisy. Longest refusal in ms:

| Fault | Without a standby | With a standby | With it, after the fix below |
| --- | --- | --- | --- |
| Pause of 50 ms | 61, 53, 62 | 3.2, 0, 2.4 | 5.3, 1.8, 1.0 |
| Pause of 1.5 s | 1,376, 1,038, 633 | 7.7, 6.6, 7.1 | 7.3, 32, 17 |
| SIGKILL | 595, 795, 320 | 3.8, 1.5, 5.4 | 2.2, 2.3, 18 |
| Leave | 38, 18, 58 | 77, 116, 20 | 30, 18, 36 |
| Agent cores: writer, standby, reader | 0.43, none, 0.02 | 0.40, 0.17, 0.02 | 0.25, 0.32, 0.02 |

In the last column the two had traded roles during the measurement. The worst pause of 1.5 s, in a run with a profiler and a load average of 68, refused reads for 410 ms.

**A leave was worse than a crash.** Before processes slept, a leave had refused reads for 4 to 7 ms. Afterwards the owner, which never sleeps, was always the first to report to a new writer.
It was named as the successor, began an import, and so delayed its own frames. A crash only looked better because its measurement ended sooner. The remaining 18 to 36 ms were not traced; the
next standby's import and the exit of a JVM share the same 4 cores.

**The standby costs 40% of the writer or more.** It wakes every 10 ms and then bypassed the overlay, but still decodes and stores every row. Two cheaper designs were only estimated. Importing the leader's mapping once a second
takes 5% of a core, but a takeover then replays up to 400,000 updates, which is the outage that the standby exists to avoid. Publishing closed timestamps once for each batch saves only the cost per section.

### Does the lead flap?

| Run | Takeovers |
| --- | --- |
| `medium.yaml`, 6 hosts, quiet machine at 27 cores | 7 at the start, when owners hand over, and 1 in the next 30 s |
| The same with 11 to 186 s of CPU wait, whole runs | 19, 68, 30; later builds 15 to 36 |
| 12 JVMs on 4 cores, so overloaded that 97% of the updates failed | 17 on 3 hosts in about 100 s, and 120 imported partitions |
| One host with a local primary, on the loaded machine | 5 to 16 in the first 15 to 25 s |

A standby leads only if it is ahead. With remote primaries that needs a change of the relay, whose timeout follows twice its longest recent gap, so recurring lateness moves nothing. The price is that a writer's
second pause within seconds is waited out. With a local primary nothing damps it but the 100 ms for which the old writer keeps applying; a takeover imports nothing.

### Mutations of the port

Each against the directed tests and seeds 1 to 200:

| Mutation | Failing seeds | Directed test |
| --- | --- | --- |
| No `high(switchTime)` term | 0 | `CopySwitchTest` |
| No second look at the installed copy | 0 | `CopySwitchTest` |
| A result that the copy has closed raises no minimum | 6 | `CopySwitchTest` |
| An import continues after the written index | 2 | `CopySwitchTest`, `HostCopyTest` |
| Imported rows survive an accepted loss | 0 | `CopySwitchTest` |
| A mapping of an earlier run is trusted | 0 | `HostCopyTest` |
| A leaving writer is removed before its handover | 0 | `HostCopyTest` |
| An import ignores a change of its source's view | 0 | None at first; now `CopySwitchTest` |
| An import drops the open time | 0 | None at first; now `CopySwitchTest` |
| Request ids restart with each writer | 0 | None at first; now `CopySwitchTest` |
| `flushWrites` is empty | 0 | None at first; now `ChangeStreamTest` |

The last is bug 1. `LateFrameTest` had reached it through a subscription's refetch, which no longer exists. The seeds no longer find the first mutation: the probe now reads from a thread every 150 us, not
right before and after the duty cycle.

## Takeovers without a fault

In `medium.yaml` on a quiet machine, most seconds had 99.6 to 99.9% local reads. Once or twice in 15 s a copy changed its writer, with stalls of 50 to 140 ms, 95% local reads in that second, and an update p99 of 130 ms.
A trace of the duty cycles above 9 ms showed:

1. The writer pauses for 10 to 25 ms, for a young collection or in the run queue.
2. The standby leads, and runs cold code in cycles of 40 to 140 ms: `PendingQueue.tryAppend` and the overlay, which it had bypassed, and a deoptimized `ChangeDecompressor.expandBytes` with an interpreted `Long.expand`.
3. Frames arrive after a gap and fill `RangeBuffer`, whose first blocks cost 46 ms of page faults in `BlockAllocator.allocate`.
4. Within 100 ms a process runs `WriterElection.startWriter` from `followLeader`: class loading, a new mapping and a whole import.

**The imports came from the rule for writers that keep pausing.** The guesses were a lapped ring, the move of the relay, and a race between the term and the successor in the header. A log of each change of the successor,
on 3 hosts with 150,000 updates/s on 16 shared vCPUs, showed 22 swaps after the start and 3 new mappings. Each of the 3 replaced a standby that had lost `HEALTHY`, 9, 19 and 30 s after its last pause.
The pause count falls by one in 20 s, so the pauses of the load and the warm-up kept it at the limit for 30 s by themselves. A leader in that state stays while its standby has paused too, and is replaced as soon as a swap
has made it the standby, which would explain step 4. That order was deduced from the code, and not seen in this log.

| Change | Evidence |
| --- | --- |
| The 30 s count from zero again after 5 s without a pause | `HostCopyTest.pausesThatHaveStoppedCauseNoLaterImport`: 12 imported partitions before, none after. 10 s would have kept the first of the 3 imports. A process that pauses less often than every 5 s now keeps its role. |
| A standby uses the overlay like a writer | See below. |
| A new writer has a background thread populate one buffer block for each partition | Not measured: the outage benchmark has a local primary, and so no gaps. It costs about 6 MiB in a writer without replicas. |
| Rejected: the standby names a leader that was silent for 250 ms as its successor | No effect in the simulation, probably because the cluster marks that member as down after the same 250 ms. |
| Not needed: a bound on the backlog | Each frame already publishes its closed timestamps and the heartbeat, and a poll reads at most 2 MiB of each ring. |

`CopyOutageMain true 500000 200000 3`, old and new at the same time on 4 vCPUs each, at a load average of about 40. Longest refusal in ms, with the runs separated by semicolons:

| Fault | Bypass | Overlay | Overlay in 4 of 32 cycles |
| --- | --- | --- | --- |
| Pause of 50 ms | 5.1, 48, 2.8; 1.8, 3.1, 0.8; 8.5, 4.8, 2.4; 3.9, 1.9, 2.8 | 2.7, 2.4, 2.8; 2.1, 2.2, 2.6 | 1.9, 1.8, 1.9 |
| Pause of 1.5 s | 8.5, 4.2, 7.1; 50, 0.6, 8.3; 3.9, 44, 7.9 | 6.6, 11, 6.0; 44, 52, 1.9 | 6.0, 3.9, 3.1 |
| SIGKILL | 1.9, 3.5, 55 | 3.2, 1.7, 3.7; 2.2, 3.7, 6.0 | 5.8, 1.9, 4.5 |
| Agent cores of the writer and the standby together | 0.41, 0.48, 0.45, 0.49, 0.49 | 0.49, 0.46, 0.50 | 0.47 |

These runs show neither a gain nor a cost beyond the noise. Both JVMs had led before the first fault, so the benchmark does not reach cold code. Most of the 12 runs reached a timeout of 75 or 120 s, in all three builds,
so figures are missing. The bypass was removed on the evidence of the trace; by [the overlay's figures](overlay.md) that costs a standby 0.01 to 0.03 cores at 400,000 updates/s. The partial use, in the commit "Let a standby use the
overlay in one duty cycle of eight", was dropped because it saved nothing measurable.

Still cold in a standby are `FrameAgeMonitor` and the relay's receive path, which may be what deoptimizes the decompressor. The full size was not measured again.

**An owner can keep the lead for long after a slow start.** In 9 of 20 starts of that benchmark on 4 vCPUs, the owner still led when the run ended after 12 s, with a sibling as its standby. The benchmark waits for that handover, which explains its timeouts.
The probable cause is that `isClearlyHigher` refuses a successor whose pause count is at the limit, and the count takes 20 to 80 s to fall below it. The 30 s rule used to cut that short, if another sibling had not paused. This is open.

## The owner's lead, and ordinary pauses

**The owner kept the lead because pauses were forgotten too slowly.** Two long pauses of a sibling during its start made it a refused successor for up to 80 s. The count now returns to zero after 5 s without a pause, which also replaces
its decay. `HostCopyTest.ownerGivesTheCopyToASiblingSoonAfterItsSlowStart` fails without that. The outage benchmark was not run again.

**A takeover of the copy begins with one of the relay,** whose timeout decays to 5 ms. `medium.yaml` on a quiet machine, one run each; the counts include the start:

| Least timeout of the writer; time slice | Takeovers of a copy; of a relay | Duplicate requests | Local reads, % | Update p50; p99, ms |
| --- | --- | --- | --- | --- |
| 5 ms; 0.2 ms | 5; 24 | 39,200 | 98.9 | 16.8; 81 |
| 5 ms; 1.5 ms | 5; 14 | 14,500 | 98.5 | 16.0; 79 |
| 50 ms; 0.2 ms | 1; 7 | 7,600 | 98.7 | 15.5; 101 |
| 50 ms; 1.5 ms | 1; 6 | 5,700 | 99.0 | 13.4; 40 |

A long timeout removes the takeovers, but no run shows that they still cost much: the longest stalls were collections of up to 75 ms. **The writer's least timeout is 20 ms.** With 25 ms, a longer pause refused reads for 30 ms or more,
which two fault tests forbid, and the table did not justify a weaker limit. A crash is still detected by the kernel's lock. Two comparisons with injected pauses of 20 ms on 4 cores were saturated or disturbed, and showed nothing.
Neither did [a third at full size](update-stages.md#method): three windows of 2 s had no takeover with 5 ms. That machine was disturbed, which keeps the adaptive timeout high anyway. **The gain of 20 ms remains unshown.**

| Earlier change without a figure | Measurement | Result |
| --- | --- | --- |
| A standby uses the overlay | In the traced runs above, a stall of a writer outside a collection lasted at most 30 ms; the takeovers before it had taken 45 to 139. Not alternated. | Kept |
| The gap buffers are populated ahead | The first use of 60 blocks takes 0.36, 0.27 and 0.39 ms, against 5.8, 0.66 and 0.64, on a machine with free huge pages | Kept |
| The relay's timeout jumps to 20 ms after one late heartbeat | In simulation, ten pauses of 14 ms cause one takeover instead of two. It now matters only for a relay that writes no shared copy. | Kept; small |

At `66c3cf40`, one run each: `medium.yaml` had 99.84% local reads, an update p50 and p99 of 11.6 and 19.8 ms, and 4 takeovers of a copy including the start. With 50 MiB/s of garbage in each process under G1,
it had 99.62%, 14.8 and 31.2 ms, 8 takeovers and no failover. In that run 371 updates a second failed, which was not traced.
