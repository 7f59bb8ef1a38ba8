# No refusals while an owner has capacity

## Problem

`medium.yaml` refused 400 to 4,900 marks a second in some runs, `medium-maintenance.yaml` 25,000, and marks were still refused seconds after an overload.
The suspects were the send window of 256 KiB, and the 3 s for which [an overload counted](backlog-at-callers.md).

## Trace

A test build printed, each second, every owner's rate, queue time and agent CPU time, and every caller's window use. One run each on 32 shared vCPUs, after the changes below.

| Run | Busiest owner | Other owners | Refusals |
| --- | --- | --- | --- |
| `medium-maintenance`, no fault | 126,000/s; queue 0 to 3 ms; 66% of a core | 47,000 to 73,000/s | None after the warm-up, as in a run of `ccd9a9b2` |
| The same after a leave | 110,000 to 178,000/s; queue up to 34 ms; 60 to 94% | Mostly 37,000 to 90,000/s | While that queue lasts |
| `medium-peak` | 230,000 to 270,000/s; queue 17 ms; 99% | 130,000 to 200,000/s; 82 to 96% | Marks of the busiest owner |
| The peer comparison | 258,000/s; queue 1 to 4 ms; 90% | 130,000 to 184,000/s; 85% | None. One caller's fullest window held 77 of 256 KiB. |

**The window was a wrong guess.** Wherever marks were refused for long, requests also waited in the primary, so a larger window would only have lengthened its queue. It stays.
After the leave, the two largest books (84,000 and 35,000/s) had one owner, because successors were then chosen by their count of partitions. `3b9b7052` chooses them by load.

Reading and the simulator found four other causes:

1. **One stall shrank all windows to a sixteenth.** The queue time was the last slice's time for each byte, times the waiting bytes. A stall of 50 ms inside a slice made that seconds.
2. **An overload renewed itself.** For 3 s any wait of 5 ms refused marks, and began another 3 s. With the first cause, one stall in every 3 s was enough.
3. **A hot partition took the whole window,** and its neighbours could send one request at a time.
4. **The primary had one queue,** in which they then waited behind it.

## Changes

| Change | Deterministic test | Old | New |
| --- | --- | --- | --- |
| The service rate is measured over 200 to 400 ms | Smallest window scale after a stall of 50 ms | 16/255 | 255/255 |
| The second of a burst is a token bucket, which refills at half the speed while nothing waits | Stalls of 50 ms, 200 ms apart, after an overload | Each refuses, by reading | None of 20 |
| A queue for each partition, served round-robin; an eighth of a window is reserved for neighbours | Calls of the hot partition that ten calls of a neighbour wait for | 33 | Under 20 |
| If normal priorities stay backlogged, the marks of the whole primary yield; a session refuses them on the submitting thread | A refusal needs a duty cycle | Yes | No |

The tests are `HotPartitionTest` and `OverloadDetectorTest`. The queues also replaced the copying of messages that await a lease.
The last row follows from the third: with fairness alone, the neighbours' marks would precede the hot partition's fills, which then fill the caller's session and stop all its updates.
**The changes were not timed one by one** in real processes.

## Figures

Three hosts with one process each on 4 shared vCPUs, untuned apart from a tick of 1 ms; `ccd9a9b2` and the new code alternated. The load is a hot key in bursts, then 900,000 updates/s for 3 s,
then 180,000/s, with five pauses of 50 ms of a primary from 2 s later on.

| | Old | New |
| --- | --- | --- |
| Failed updates/s during the pauses | 2,980; 25,516; 11,405 | 0; 0; 0 |
| Update p99 of other partitions during the hot key's bursts, ms | 153; 228; 112 | 60; infinite; 55 |

In the infinite run, other work took the cores, the backlog lasted, and 492 marks a second yielded to it. Books in the hot book's own partition wait as long as it does (I6).

At full size on a quiet machine of 32 vCPUs, untuned, `ef35a3fb` against `2d22935a`, alternating, with no violation. Each run has the load of `medium`, that of `medium-overload` for 5 s,
`medium` for 7 s, and that of `medium-peak` for 8 s. An asterisk marks a phase with a false failover of one owner.

| | Old | New |
| --- | --- | --- |
| `medium`: failed updates; p99, ms | None; 20, 19, 20 | None; 30, 17, 17 |
| Overload: k updates/s | 504*, 758, 655 | **919, 887, 738** |
| Overload: fill p99, s | 4.8, 2.6, 4.2 | 2.0, 2.9, 2.5 |
| Overload: local reads, % | 87.1, 89.6, 85.8 | 82.3, 84.4, 85.0: **worse** |
| From 2 s later on: failed updates/s | 2,856, 0, 3 | **0, 0, 0** |
| From 2 s later on: p99, ms | 157, 20, 20 | 20, 22, 25 |
| Peak: k updates/s | 663*, 930, 842 | 820*, 866, 791: **no gain, perhaps 6% worse** |
| Peak: local reads, % | 98.0, 98.1, 98.4 | 98.3, 97.3, 97.6 |

The overload saturates the machine (31 cores), so the further updates probably cost the local reads. In the first second after it, 26,000 to 40,000 marks are still refused.
The old code's refusals in plain `medium` did not recur in these runs, so the first two causes explain them only by inference.

## Bursts

On a machine whose host withheld CPU time, `medium-overload` refused 16,000 marks a second even 5 to 10 s after the overload, and 54,000 before it, while the owners used half a core or less.
That run could not tell stolen time from idle time, but the simulator showed a case of the second kind. Callers that run in bursts deliver whole windows at once. The mean queue is then long although
the primary is idle in between, and smaller windows only add idle time.

| Rule | Calls of a possible 6,000, for a caller with duty cycles of 40 ms |
| --- | --- |
| Every queue counts | 3,951 |
| The mean decays ten times as fast while the queue is empty; a few lines in a test build | 4,869 |
| **A queue counts once it has lasted 100 ms** | 4,946 |

With the three hosts above, 900,000 updates/s for 5 s gave 235, 290 and 253 k/s before and 369, 281 (disturbed) and 320 after. The fill p99 was 0.97, 1.14 and 0.90 s against 0.84, 0.93 and 0.99,
and local reads were 88, 87 and 85% against 93, 84 and 84%. This step came after the full-size figures, and was not run at full size.

## What limits the rate

**The peak is limited by the hot key's agent thread.** The key alone gets 300,000 fills a second, which cannot be refused. Its owner runs 355,000 a second when it has nothing else to do,
but it is also the primary of nine other partitions and a backup of twenty. The runner submits in order, so a full session slows all other keys to the same fraction.
With three saturated owners, a batch already had about 200 updates, and system calls were 6% of the agent's samples, so longer slices were not tried again.
`owners_per_host=2` gave 862,000/s and 82% local reads against 983,000/s and 96%, in one run each on a busy machine. The default stays 1.

**The peer comparison is limited by latency, and then by CPU time.** Its callers keep 49,152 updates in flight. One run had 1.89M/s, which is 26 ms for each; results took 3 to 18 ms,
and the rest is the release delay that busy agents need. At 10.7 us for each update, its 24 cores would allow 2.2M/s. Twenty times the best peer needs 3M/s or more.

## Not built

| Option | Why not |
| --- | --- |
| A window of 1 MiB for processors with results of fixed length | The limit of 256 KiB bounds the results that can grow without warning, so this would be safe from that. No trace showed a need. |
| One token bucket for all primaries of a caller | A full session can hide the overload of one primary behind that of another, which may explain the fill p99 of over 2 s. But a hot book would then take the burst allowance of every other owner. |
| No refusal while the backlog shrinks | The manual promises refusals after a second. |
