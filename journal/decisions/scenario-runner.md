# The scenario runner

The generator shares its cores with the grid, so its cost and its pauses show in every figure. All
timings here were measured on a loaded machine (load average 17 to 68 on 32 cores), one run each.

## Garbage collector of the workers

The first guess was the serial collector with a 48 MB young generation: workers allocate almost
nothing, and it has no barriers and no threads. That was wrong. Start-up, code that is not yet compiled
and forwarded reads allocate enough for a few collections, and each copies the grid's long-lived objects.

Six workers, 5,000 updates/s and 100,000 reads/s for 14 s, no faults:

| collector | longest pauses | update p99 | resident memory per worker |
| --- | --- | --- | --- |
| Serial | 123, 78, 69 ms | 148 ms | 220 to 290 MB |
| Serial, heap touched in advance | 82, 42, 40 ms | 226 ms | 670 to 730 MB |
| ZGC, one thread | 0.05 ms | 28 ms | 230 to 430 MB |

The serial pauses were as long as the outages that the runner is meant to measure. Workers moved to ZGC. The
cost: its heap is shared memory, which gets no huge pages with the usual kernel settings. They later
returned to Serial, with a young generation large enough to be rarely collected: see overload.md.

## Compiler

The optimizing compiler took 0.3 to 2.5 cores in six to eight workers, 9 s into the load. On two cores
that other work also used, `small.yaml` joined in 15.6 s and answered 22,000 of 86,000 reads/s with it,
and joined in 8.7 s and answered 49,000 without it (both on the serial collector). The launcher turns it
off only when there are more workers than cores and the load is light.

Repeated on ZGC without faults, on two cores of which other work took a part: 4.8% of reads local with
the optimizing compiler, which took 0.71 cores, and 63% without it. Neither is a good figure. The grid's
threads took about 1.0 core and the load threads 0.4, so two cores leave little slack; two idle cores
have not been measured.

## Wake-ups

Six load threads that woke every 0.3 ms used 0.64 to 0.70 cores with little else to do, which is over
30 us per wake-up. The period is now half the interval between a process's updates, and never so short
that the machine has more than 3,500 wake-ups per core and second.

## The schedule is the queue

An explicit queue for back-pressured updates was planned and not built. Arrival `i` has a closed-form
time, so a backlog is one integer, a restarted process skips ahead in constant time, and scheduled times
cannot drift. The backlog is bounded by age instead of length.

## Zipf sampling

| option | why not |
| --- | --- |
| Alias table over all keys | 16 MB per worker, and a cache miss per draw. |
| Rejection-inversion | A logarithm and an exponential per draw. |
| Keys drawn in advance | Either large, or a short cycle that the caches learn. |

Chosen without timing the others: an alias table over at most 1,024 buckets of geometric width (10 KB),
uniform inside a bucket, then an affine permutation. `SamplerTest` compares it with the exact
distribution.

## Control and cleanup

- Launcher and worker talk over a Unix socket, since the JVM and profilers write to standard output.
- Closing that socket does not end a worker that is under SIGSTOP, so each also sets `PR_SET_PDEATHSIG`.
- With several machines, a target resolved at the fault's own time could be hit twice: a machine whose
  clock is late sees the failover and kills the successor. Targets are resolved 200 ms ahead.

## Bugs found by running it

- The first `pause` blocked the launcher for about a second while it linked the native `kill` call, and
  the fault's end was computed from a time before that. The call is now linked at start-up, and the
  clock is read after the target is chosen.
- A subcommand that declared its own `--help` broke every command. A test now runs each one's help.
- After a kill that left no quorum, the frozen partition table still showed all backups, and the report
  said that they were restored at once. A kill or leave of a replica now waits for a new epoch.
- A pause across the end of a phase moved its offered calls into the next phase.

## Reader threads

`lan.yaml` issued 12M of 20M reads/s: a checked read costs 350 to 500 ns, and each of six processes had
one load thread. A process now has up to one reader thread per 1.2M reads/s. All threads share one table
of version floors. A read loads its floor before it starts and raises it with a compare-and-set, so a
read that goes backwards between two threads is a violation, and two overlapping reads are not. A table
per thread would have been simpler, and would not have tested the promise across threads.

## Cost of the generator

async-profiler on a saturated load thread, three processes with 2M keys, on a loaded machine, one run each:

| share of the thread | before | after |
| --- | --- | --- |
| `tryRead` | 65% | 74% |
| Version floors | 12% | 3% |
| Drawing the kind and the key | 5% | 3% |
| Reads per second, three threads | 6.1M | 8.5M |

The rates also contain the machine's noise; the shares are the better evidence. The guess that the
generator takes most of the time was wrong: the largest item is the cache miss on the grid's slot (35%).

- A batch of reads now loads all its floors first, so those misses overlap. The first version used an
  opaque load without a consumer and gained nothing (10%): the compiler removed it.
- The operation mix and the first step of the book search have no branch.
- An update reads the clock twice instead of three times. Its start time could be the cycle's, but that
  would weaken the real-time order check.
- The grid's rows are not prefetched, since that would flatter the read latency.

## Overload

A process submits in scheduled order. Under back pressure its fills then wait behind its own marks, and
no priority inside the grid can show. `mark_timeout` drops late marks in the generator, as a price feed
would. A second session for marks was rejected, because the order check assumes one session per history.
Three processes at 3M updates/s offered: 16% of the marks, and all fills and reservations, were
acknowledged.

## Long runs

720M updates are 52 GB of history, and the hottest book alone would be over 50M decoded events.

| option | why not |
| --- | --- |
| A streaming checker | The staleness check walks each book backwards; it would be a rewrite. |
| Whole histories of a few books | Either includes a hot book and is large, or never checks one. |

Chosen: blocks of counters from every book, plus constant-size sums over all updates. `RandomHistoryTest`
finds each injected defect in every sampled history. A trial with 6.4M updates wrote 193 MB, of which
144 MB are the final reads.

## 240 workers on one machine

A worker with 2M keys had 557 MiB of anonymous memory: 272 for the copy, 190 for a pre-touched heap with
20 live, and the rest for the JVM. 240 of them need 131 GiB. Heaps are no longer pre-touched in that case,
which by calculation leaves about 410 MiB each, plus 1 GiB for replicas and 6 GiB of shared memory. Both
compilers take about 11 s of CPU time per worker, or 80 s of all 32 cores, so the warm-up grows with it.

## A worker that started late offered no load

`runsSharesOfSeveralMachinesAndMergesThem` once checked 1,220 of 1,820 updates on 2 cores. Sixteen copies of that run, side by
side on 2 cores each, fell short in 35 of 64 cases.

| Cause | Change | Runs that fell short |
| --- | --- | --- |
| Every worker skipped the calls that were due before its loop began, and did not count them as offered | Only a worker that starts during the load skips any | 7 of 32, now reported as dropped |
| A machine with one process pinned its load thread and lowered its priority. The other JVMs then starved it for over 5 s. | That layout needs 4 cores | 0 of 32 |
