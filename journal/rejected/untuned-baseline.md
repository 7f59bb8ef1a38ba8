**Not shipped.** This describes the data path rewrite, whose code is in commit 87df54d. No release contains it.

# Measuring without tuning

## Problem

The figures of f4c13b4 came from a runner that pinned threads and moved them as roles changed, lowered priorities, chose the
Serial collector, set over a dozen JVM flags, warmed up for 5 to 90 s before the first phase, changed the tick, and ran without a
secret. An application got none of this, and no figure said what it would get.

## f4c13b4, untuned

`stategrid-benchmarks/baseline/f4c13b4-untuned.patch` turns all of that off and leaves the library unchanged; docs/internals/benchmarks.md has the
commands. One otherwise idle 32-core AMD EPYC virtual machine. Its host was busy: the virtual CPUs waited for a physical one for 9 to 17% of
the wall time. Each line is one run, and none had a violation or a failover. An infinite p99 means that over 1% of the updates
failed, most of them dropped after waiting 5 s.

| Scenario | Durability | Updates/s of 400,000 | Update p50; p99 | Local reads, % | Cores | Resident GiB |
| --- | --- | --- | --- | --- | --- | --- |
| medium | fsync | 222,619 | 5.2 s; infinite | 55.8 | 26.0 | 17.4 |
| medium | fsync | 365,836 | 340 ms; infinite | 69.7 | 27.8 | 18.5 |
| medium | fsync | 395,711 | 2.1 s; infinite | 82.8 | 28.5 | 18.3 |
| medium | process_crash | 342,058 | 2.4 s; infinite | 66.9 | 27.5 | 18.8 |
| medium | process_crash | 364,715 | 2.3 s; infinite | 81.9 | 28.2 | 18.6 |
| medium | process_crash | 362,471 | 266 ms; infinite | 88.5 | 28.3 | 18.7 |
| medium-allocating, G1 | fsync | 313,511 | 2.6 s; infinite | 56.3 | 27.5 | 26.7 |
| medium-allocating, ZGC | fsync | 326,023 | 612 ms; infinite | 61.6 | 28.4 | 34.5 |
| medium-open, the first 3 s | fsync | 38,630 | 4.9 s; infinite | 7.3 | 29.0 | 15.5 |
| medium-open, the next 5 s | fsync | 201,868 | 4.3 s; infinite | 29.9 | 26.2 | 16.9 |
| lan | process_crash | 400,118 | 10.9 ms; 54.5 ms | 99.2 | 21.5 | 6.3 |

medium-open ran without its faults, and with its last phase cut to 5 s. medium-peak acknowledged 316,000 to 574,000 of 2M updates/s in its last
four seconds, with 47 to 69% local reads; the run was cut off before its check ended. The full scenarios were not run.

Tuned, the same commit had 99.6% local reads and an update p99 of 9 ms in medium. Untuned it saturates the machine in the warm-up phase, and does
not work off the backlog. The syncs are not the cause. Which part of the tuning matters most was not measured. The compilers are a
likely one: in a smaller run of the next version they took 8 s of CPU time in each owner, and 24 times that is 6 s of the whole machine.

## Thread placement in the product

| Option | Result |
| --- | --- |
| Keep the manual's `taskset` recipe | It finds threads by name after the start, and misses those that start later. |
| Only a `ThreadFactory` | Every user writes native affinity calls, and `stategrid member` has no way to do so. |
| `agent_cpus`, `background_cpus` and a factory | Chosen. Each thread sets its own affinity when it starts. |

With a factory the agent cannot be a subclass of `Thread`, which was how a read found out that a processor had called it. The ids of a
process's agents are now in a static array, usually of one element. That check is 0.7% of a load thread's samples.

## The runner's own cost

Shares of a load thread's samples at 833,000 reads/s and 16,700 updates/s per process, with three processes on a loaded machine.

- About half is the grid's read, and over half of that is the cache miss on the row. The generator, checks and recording took 14% by
  JFR's inlined frames, and 20 to 27% by `perf`'s compiled methods, which include inlined parts of the grid.
- The checks keep a version for each key: 8 MB in each process. Ordering that table by access rank puts three quarters of the accesses into 256 KB,
  instead of 4 MB of cache lines. With three processes it did not lower the runner's share. It was kept for the 24 or 240 processes that share a
  cache, where its gain has not been measured by itself.
- Finding a position's book and instrument took 4.5%, in cache misses that each read waited for. They are now found for a batch of 64 reads at once.
- Prefetching the grid's rows for a batch would hide the largest cost. It was rejected: no public call does it, and independent reads do not get it.
- A member that is no primary is asked for its statistics once a second instead of ten times.
- The load thread used to take acknowledgements only when it woke for the next calls, which added up to a period to each latency. It now blocks in
  `UpdateSession.poll`. It does not submit at those wake-ups, or each acknowledgement would cause a request of its own.
- Rows that a forwarded read had filled were reused for local reads. They then took `AccessGuard`'s path for shared objects, 5 to 6% of the samples.
  The local rows are now never forwarded. Removing three reference stores from each read came with it; `checkRead` fell from 7% to 3%.

A member without a role had 310 to 360 MB of anonymous memory: 100 MB of heap, of which 25 MB were live, and about 130 MB in malloc arenas, mostly what the
compilers had freed. The initial heap now shrinks from 158 MB to 64 MB for 240 workers. Such a member's optimizing compiler took 4 to 7 s of CPU time,
about a quarter of it for methods of the runner.
