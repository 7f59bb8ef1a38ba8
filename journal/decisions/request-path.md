# The cost of an update at its caller, primary and backups

## Problem

After the stream was conflated (`conflation.md`), 12 members reached 2.0 to 2.3M updates/s. The target of 20 times the
best peer needs about 3.7M, which is 270 ns of each agent's time per update of the cluster. Timers in the duty cycle gave,
at 2.29M/s:

| Phase | Share of an agent | Per update that it handles |
| --- | --- | --- |
| Applying frames | 25% | 110 ns |
| Sending and receiving | 19% | |
| Executing, and publishing | 17% | 860 ns |
| Backups and the disk ring | 14% | 370 ns |
| Submitting and completing | 11% | 580 ns |

Nearly every hot line of the profile was a cache miss. A dependent miss costs 170 to 230 ns here, and an overlapped one
about 15 ns.

## Changes

Profiles had 4 members on 8 cores of a busy machine; rates are single runs. Both show direction only.

| Change | Result |
| --- | --- |
| `KeyPredictor` learns where a processor's keys come from, and `AdmissionQueue` loads the rows of 100 requests together | Not measured alone |
| `UpdatePrefetcher` loads a caller's updates in short loops, at submission, result and delivery | Caller's share of the profile 16.4% to 11.0% |
| The primary's read no longer loads the home slot, which is often not the row's slot | It had become 3.4% of the profile |
| Log entries are copied in runs | Appending 5.1% to 4.5% |
| Placement by load (`placement.md`), polling, and all of the above | 2.3M to 2.81M updates/s |
| Compaction starts at 512 MiB of log instead of 128 | Checkpoints 2.6% to 1% of an agent. The 12 members had written 1.23 GB/s to a disk whose limit is 1.7 GB/s. With longer polling cycles: 3.23M/s. |

## Options that were not built

| Option | Why not |
| --- | --- |
| A second thread that applies frames | It lifts the agent's limit, but not the machine's. The 24 cores were 91% busy at 3.2M/s, a third of that in the benchmark's own load and checks. |
| Byte rings between sessions and the agent, instead of objects | About 2.5 serial misses per update by calculation, against 9 overlapped ones: no clear gain for a rewrite |
| Rebuilding completion records only at a promotion | 2% of an agent, and a second way to be exactly once |
| Compressing the disk log | The benchmark's rows compress far better than real ones would |
| A declared list of keys for each processor | Users would have to keep it right. A wrong prediction only costs a miss. |

**Wrong guess:** that a window of 12,000 instead of 4,096 would ride over one member's stalls. The one run with it, under a
profiler, had 53 epoch changes and reached 2.33M/s.

## Fills before marks

A caller's requests to a partition keep their order (I6), so a fill cannot overtake marks. A separate queue for marks would
break that. Instead, `Processor.withLowPriority` calls are refused before they get a sequence number. Refusing at the first
backlog would also drop a burst that the grid can absorb, so `OverloadDetector` waits for a backlog that has lasted a second,
as CoDel does. At 15 times the firm's rate, all fills and reservations were acknowledged, and 17 to 20% of the marks.

Their median latency was still 170 to 290 ms. The send windows allow a primary a queue of 3 MB, which the detector does not see.
