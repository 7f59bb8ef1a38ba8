**Not shipped.** This describes the data path rewrite, whose code is in commit 87df54d. No release contains it.

# The first join and the first burst of a JVM

Times are from a quiet 32-core AMD EPYC VM (16 physical cores), with default JVM options and `process_crash`, unless stated.

## The join

A process that joined a running host took 1.0 to 1.2 s, even with no rows to load. Stack samples of its threads, on a loaded machine:

| Step, in order | ms |
| --- | --- |
| The first native function: the JDK loads its linker and generates classes | 140 |
| Sockets, directories, `SecureRandom`, the management beans | 100 |
| PBKDF2 | 170 |
| Constructing the member: about 400 classes and 300 lambdas, all interpreted | 330 |
| `PlannerWarmUp` | 110 |
| Admission, of which 130 ms loaded the cipher on the agent | 240 |

Nearly all of it is the JVM's cold start; directory syncs and round trips hardly show. So the first join starts four threads that derive
the key, link the cipher, start the JDK's services and load the classes. They find the classes by reflection from `EmbeddedGrid`, which
works in every class loader and needs no list. The planners warm up after the join. With fewer than 4 cores, nothing is preloaded.

| | `1d28820` | With both changes, and the shared copy |
| --- | --- | --- |
| `Grid.join` of a process with `own_partitions=false`, ms | 982, 1,018, 1,024, 1,025, 1,184, 1,226 | 520, 579, 632, 643 |

The changes were not timed separately. On a loaded machine the preloading gained nothing, and it costs about 1 s of CPU time.
Later runs on a loaded machine took 530 to 730 ms. What remains is serial: the linker, then PBKDF2, then the member's construction and the admission, whose code runs for the first time, and about 45 ms of waiting in the rounds of seed selection. A cache of the key in shared
memory would save PBKDF2, but would put the key in a file.

## The first burst

In `medium-open.yaml`, 24 JVMs go from 100 to 400,000 updates/s. In the next 3 s their compilers took 19 of 31 cores, and the
cluster completed 35,000 updates/s.

| Option | Result |
| --- | --- |
| Warm up before `Grid.join` returns | Takes seconds, against a join of 0.5 s. |
| Members on an in-memory platform, as in the simulation | Adds a second class to each call site of the platform, and leaves out the system calls and the cipher. Not built. |
| Harmless updates in the real cluster | They would be in the real logs, and a process without a role would warm up nothing for its promotion. Not built. |
| A lower priority for the warm-up's threads | A starved thread delays every safepoint of its JVM. Not built. |
| A lower priority for the compiler threads | An unprivileged process cannot undo it, and under a saturating load it would keep the code slow. Not built. |
| **A private cluster of four real members, in the background** | Chosen. |

The load has three processor classes and three completion handlers, so that those call sites are megamorphic from the start: with one,
the application's first call would discard the compiled code. It ends when the compiler has been nearly idle for a second.

One warm-up makes about 1,500 optimizing compilations. They take 17 s of CPU time, a third of it for methods that were compiled before
and then met a new branch. Half is in a few roots that inline a whole duty cycle, and in the store. With the members' own work, a JVM
spent 38 s alone on a lightly loaded machine, and 40 to 50 s while others warmed up too. A light tail after 2,500 steps and a tick of
2 ms have since reduced the members' share.

That cost decides everything else. 24 warm-ups need about 30 s of the whole machine, so each waits for idle cores, few run at once, and
primaries go first. Real load ends an attempt, since it has the same code compiled. A locked directory is both the limit and the
clean-up after a kill.

| First 3 s of load, one run each | Warm JVMs | Updates/s | Local reads | Cores of the compilers |
| --- | --- | --- | --- | --- |
| `warm_up=false` | 0 | 35,000 | 66% | 19 |
| A first version, 20 s after the data is loaded | about 6 | 14,000 | 43% | 19 |
| The same, only primaries | about 3 | 60,000 | 55% | 18 |
| All at once, without any limit | Up to 24; loading the data took 38 s instead of 8 | 59,000 | 55% | 17 |

No run had a failover, and none came near the goal of 99% local reads and a p99 of 25 ms: 20 s are too short for 24 JVMs on one machine.
The present version has not been timed at this size.

What a complete warm-up leaves was counted on a loaded machine, with 6 JVMs and `-XX:+LogCompilation`. The cold run had a burst of
60,000 updates/s and the warm one of 30,000, so only the order of magnitude compares.

| For each JVM, from shortly before the burst to its exit | Cold | Warm |
| --- | --- | --- |
| Optimizing compilations | 301 to 375 | 98 to 148 |
| Their wall time | 19 to 29 s | 2.8 to 4.4 s |
| Places that deoptimized | 42 to 57 | 21 to 36, of which 2 to 8 in the grid |

The rest was the application's own code, which no warm-up of the grid can reach, and the path of forwarded reads, which the load now includes.

A warm JVM kept 127 MiB of free native memory from its compilers, so the warm-up ends with `malloc_trim`.

Not tried: letting the processes of a host join one private cluster, so that those without a role compile only a caller's code; and
keeping the duty cycle's roots from inlining their components, which would make both compilations and deoptimizations smaller.
