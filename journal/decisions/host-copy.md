# One copy per host

Every process applied every update and kept every row: for 240 processes, 240 copies and 240 agents that woke at each tick. This entry covers the protocol
of the shared copy. [host-copy-layout.md](host-copy-layout.md) covers the mapping and its rows.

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
