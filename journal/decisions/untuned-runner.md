# Measuring without tuning

## Problem

The runner of `f50aa4d8` pinned threads, changed priorities, chose the collector, set over a dozen JVM flags, lengthened the tick on a
packed machine and ran without a secret. An application gets none of that. It also reported one CPU total, which a saturated machine
holds constant whatever the code costs.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What `--tuned` adds | Keep the thread placement; or only what the manual recommends and the product offers | The second. No user could reproduce placement that follows the roles, so it was deleted. |
| The load thread's period | 40% of the grid's tick, as before; or from the scenario and the cores | The second, with 8 us per process, which equals the old value at the automatic tick. Otherwise a change of the tick changes the load. |
| The CPU time of a read | The difference of two phases; a profiler; the thread's CPU clock around a block of reads | The clock, in one block of 16, less the cost of reading it. Differences gave 130 to 736 ns for one build, and the clock 629 to 809 ns in the same runs. |
| The reason of a stale read | Count at each return of `LocalReader.read`; or diagnose afterwards | Afterwards. A forwarded read tries the copy again and would count twice, and the hot method stays unchanged. A copy that catches up in between counts as `other`: 5 of 3.1M. |
| The checks of reads | Inline; or deferred for 64 reads | Deferred, in order, and before any other use of the version floors, so each check sees the floors that it saw before. Threads that share floors still check inline. |
| The loader's window | One size for all; or in proportion to each process's positions | In proportion, from 2 to 64 batches. At a release delay of 25 ms, three processes loaded 2M keys in 21.9 s with 16 batches each, and 10.0 s with 64; one run each. |

## Measurements

All ran on four cores of a virtual machine whose other cores were busy, and whose speed changed by a factor of two within minutes.
They show orders of magnitude only.

**The generator's saving is not proven.** Keys are drawn, read and checked in separate loops, the floors are ordered by access rank, and the
permutation has no division. Three processes made 2.4M reads/s, alternately with the old and the new runner, with like JVM flags:

| | Pair 1 | Pair 2 | Pair 3 |
| --- | --- | --- | --- |
| Old: ns per read with its generator, from the difference of two phases | 911 | 645 | 590 |
| New: the same | 736 | 130 | 668 |
| New: the read, by the CPU clock | 754 | 809 | 629 |
| New: generator and checks, by the CPU clock | 154 | 162 | 121 |

The first two pairs were saturated. The generator stayed at a fifth of the read in every run, 106 ns at best, so the prototype's 50 ns
were not reached. The prototype draws its keys beforehand and records no staleness samples; how much each matters was not profiled.

**The budget command takes three to four minutes, not one.** The first guess was 22 s of load for eight JVMs. Their compilers then still took
1.5 of the four cores, and 75,000 of 200,000 updates/s were acknowledged. A separate idle run had compilers at 2.2 cores, so the idle phase
now follows the update load. Warming up the blocking caller with an open-loop load only gave the compilers more to do, and was removed.
Forwarded reads kept the read run saturated, so it refuses misses: 27% of its reads were local before, and 70% with that, a longer warm-up and
a quarter fewer reads.

| Row | Results of successive versions of its scenario |
| --- | --- |
| Read, ns | 590, 1,179, 976; each with failed updates. One more run had no block without a miss. |
| Update, us; bytes | 20.4; 500, then 21.3; 422, then 23.7; 406. Only the last was below saturation, at 120,000 updates/s. |
| Idle process without a role, % of a core | 9.9, 8.4, 5.7 |

**The demo** passes untuned on two cores, but with 16% local reads and outages of 8 s, because six optimizing compilers share the cores
with the load. On fewer than six cores it therefore keeps `-XX:TieredStopAtLevel=1`, and prints that. `run` does not.
