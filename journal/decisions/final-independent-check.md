# The final independent check

**Problem.** The product's checkers were written beside the product, so they can share its mistakes. The last changes added the shared copy, batch reads, desk and firm limits,
allowances, backups and the audit, and several late fixes had no second tester. A tester who wrote none of that code listed the promises, recorded real clients under faults, and read the changes.
This is model-run testing.

**Result.** No acknowledged loss and no wrong answer was found. One run reported held capacity, which showed a missing step in the manual.

## The promises, and how each is checked

The violations are defined in [the manual](../../docs/internals/black-box-check.md).

| Promise | Check |
| --- | --- |
| An acknowledged update survives the crash of a process, a host or every process, and one old or empty disk | `acknowledged-but-lost` |
| It takes effect once, with its own result; `UNKNOWN` at most once | `applied-twice`, `acknowledged-but-lost`, `never-submitted` |
| `NOT_APPLIED` and `REJECTED` change nothing, also for low priorities | `refused-but-applied` |
| Every process sees one order, which has a session's order and real time | `read-not-in-log`, `submission-order`, `update-order` |
| A replaced primary, or the other side of a split, commits nothing | The same: a second history changes the chained hash |
| Reads of a partition are monotonic, and include the process's updates and notifications | `monotonic-and-own-writes`, across threads and keys |
| A read is at most 1 ms stale, and two processes differ by at most that | `staleness`, without any tolerance |
| That holds while a shared copy's writer or standby pauses or dies | The same, under faults aimed at the processes that map a copy for writing |
| It holds for batches, handles, forwarded reads and scans; rows of one call have one version; no deleted row returns | The same, and `rows-at-one-version` |
| A listener has no gap and no repeat | `listener-gap-or-repeat` |
| Accepted orders pass no net or gross limit of a book, desk or firm, and no position limit, with or without an allowance | `*-limit` |
| A halt or a lower limit binds every check that starts 1 ms after its acknowledgement | `accepted-while-halted` |
| No crash drops or doubles a fill; a refused order and a dead gateway leak no capacity | `fills-booked-once`, `leaked-capacity` |
| The archive has no gap and no repeat, through its own crash and failovers | `archive-*` |
| A backup is a committed state with every update acknowledged before it began | `read-not-in-log` and `staleness` on the restored rows |
| The cluster recovers without an operator | `run-incomplete`, after 120 s |

**The histories do not cover:** power loss, full or corrupt disks, accepted losses, upgrades, and real networks or clocks; all hosts share one kernel and one clock. Nor do they cover delayed packets,
two-hop layouts, a secret, string keys, an early read, or the firm's rates. For orders they lack changing marks, hierarchy changes, replacements, reduce-only halts, collars, sources, statements and the FIX gateway.
The tester's member acts as the venue, from the dead process's history. Imports and exports are not run.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| How is the order known? | Each key is a log of operation ids, and its head has their chained hash. | Every read names a whole prefix, so no search for a linearization is needed. |
| How does a killed process's history survive? | A mapped file, with the end time written last | A buffered file would lose the acknowledgements just before the kill, which matter most. |
| Millions of reads | Equal answers share one event, with the first end and the last start. | Those are the strictest bounds, so no violation is hidden. |
| Which orders count against a limit? | From the return of the check to the start of the report | The venue certainly has them then, so a violation is never a false alarm. |

The first limits were too wide: in 45 s no scope passed 82% of one, and in 150 s no gross limit passed 64%. Such a check cannot fail. The report therefore prints its maxima, and the limits were lowered
until each reached at least 95%. The first load also saturated 4 cores, so that a restart took up to 18 s and 45 s had only 4 faults. It was reduced.

## Can it fail?

`BlackBoxCheckersTest` has a doctored history for each violation of the three checkers. Two mutated builds of `e817a327` ran on real processes, with 7 faults each. Each had several mutations at once.

| Mutation | Violations |
| --- | --- |
| Reads may be 1.5 ms stale, and ignore the minimum read time | 602 `staleness`, 5,970 `monotonic-and-own-writes` |
| The parents' sums refuse nothing | 1,592 `desk-net-limit`, 1,941 `firm-net-limit`, 631 `firm-gross-limit` |
| An allowance ignores the firm's halts | 52 `accepted-while-halted` |
| One in eight refused orders is not released | 8 `leaked-capacity` |
| The archive sometimes repeats a line | 1 `archive-gap-or-repeat` |
| Second build: a primary commits without its backups | 32 `acknowledged-but-lost`, 71 `read-not-in-log`, 2 `leaked-capacity` |
| Second build: a call's later rows are read 0.5 ms earlier | 9,345 `rows-at-one-version` |

## Runs

All ran on 4 shared vCPUs. Faults exclude the kills of `audit`, of which each run had one per 7 s. The lag is the greatest by which a read missed what another operation had seen.

| Commit | Durability | Seed | Faults | Updates | Reads | Order checks | Halts | Lag | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ccd9a9b2` | `fsync` | 1 | 4 | 74,181 | 3.3M | 39,263 | 62 | 0.82 ms | None |
| `ccd9a9b2` | `process_crash` | 2 | 18 | 256,845 | 17.1M | 148,056 | 249 | 0.87 ms | None |
| `e817a327` | `fsync` | 3 | 24 | 205,659 | 10.0M | 98,852 | 264 | 0.86 ms | None |
| `fdd96266` | `process_crash` | 4 | 41 | 371,984 | 16.9M | 157,005 | 471 | 0.89 ms | `leaked-capacity` in one book |
| `df01cfb5` | `fsync` | 4 | 33 | 324,227 | 13.8M | 126,232 | 380 | 0.86 ms | None |
| `12f92c19` | `process_crash` | 4 | 34 | 326,439 | 14.3M | 139,864 | 427 | 0.85 ms | None |
| `f3d90aa5` | `fsync` | 7 | 26 | 220,836 | 8.7M | 77,335 | 250 | 0.82 ms | None |

**The held capacity.** The run's backup showed an active allowance of 298.03 without a recorded order, whose holder had been killed just after its start. The tester's operator had listed the allowances within
milliseconds of the kill, so the holder's first request must have applied later. That is safe, and the allowance stayed listed, but the manual's steps missed it. The manual now says to list again.
The operator does so after 6 s, and then releases only allowances without a recorded order. The check itself is unchanged.

## Reading, and single experiments

| Subject | What was tried | Result |
| --- | --- | --- |
| `509e87ba`, transfers across a skipped epoch | Read: a source that is primary again after its log was replaced, and a fetch from a primary that has only fenced | No defect. Only the runs' failovers exercise it; no case was scripted. |
| `d84a6d54`, `919049e6`, replacements and the limits file | Read: a late release against a later replacement, and a last fill before the confirmation | No defect; not run |
| `65a6ae30`, unrecorded quantities | Read | No defect. The runs have a position limit beside allowances, but add none later. |
| `037cfb6d`, expired FX rates | Read | A file's rate counts as expired if none of its currency's positions has a valid mark, and then leaves a different stored rate without a message. Not run. |
| Retentions after a restore | 12,000 rows with 30 s in both kinds of table, from 8 partitions to 3. `init` was killed midway and repeated, and one member then left. | None of 400 sampled rows expired early, and each was gone at most 3.1 s after its time. |
| The changes to the core and the risk model up to `12f92c19`: the allowance agent, send windows, admission queue, relay bypass, read path, planners | Read, except the rules for slow hosts, and run as above | No defect. A prefetch function in machine code contradicted the brief's "in Java", and was removed. |
| `small-faults.yaml` ends unavailable on 4 saturated cores | Read the logs of one run | The leave had not finished 4 s later, when the other processes were killed, and the runner does not restart a host that has left. A partition then needs that replica, as documented. |

**Earlier bugs.** The testers' scripts of bugs 1 to 15, 17 and 18 passed on `e5650be0`. Those of 1, 19 to 29, 80, 94 and 95 passed on `a1803b65`. Each of these 43 runs was unchanged, and made once,
which proves little for a race. Bug 16 has no script. The other bugs' scripts were not run, for lack of time on 4 cores.
