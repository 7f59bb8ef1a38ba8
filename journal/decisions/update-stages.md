# Where an update's time goes at full size

## Problem

In `medium.yaml` an update took 11 to 19 ms, and 8.6 ms without any release delay. The agents took 9.5 cores, or 24 us for each update.
[Earlier gains had vanished at that size](full-size-profile.md), and the guess was that the fixed costs of cycles, packets and system calls dominate.

## Method

A temporary build wrote the time of each stage of every 64th update to a shared file; all processes of one machine have the same `System.nanoTime`. It also timed the agent's steps, and read its
scheduler statistics. Variants were switches that all processes changed together, 2 s before each measured window, so one run compares many with the same compiled code. Each variant also ran during the warm-up, to avoid deoptimization.
Unless noted, the machine had 32 vCPUs and no other load.

## Counts

At `ccd9a9b2`, with a tick of 0.96 ms; the mean of the six agents of each role, in one second.

| | Owner | Writer and relay | Standby | No role |
| --- | --- | --- | --- | --- |
| Cores | 0.66 | 0.47 | 0.32 | 0.12 |
| Of that in the kernel, % | 9 | 11 | 3 | 9 |
| Duty cycles | 1,025 | 912 | 962 | 967 |
| System calls | 4,600 | 2,800 | 2,000 | 2,100 |
| Packets sent | 4,500 | 4,700 | 76 | 67 |
| Context switches | 613 | 912 | 1,060 | 1,023 |
| Runnable but not running, ms | 104 | 111 | 78 | 61 |
| Cycles that began over 1 ms late; over 3 ms | 15; 2 | 26; 2 | 11; 1 | 9; 1 |

That is one packet for 7 updates in the whole cluster, and 0.17 system calls for each update. The scheduler already coalesces everything onto the ticks.

**The guess was wrong.** With a tick of 2 ms and no limit on a cycle's requests, which halves the cycles and packets of all but the relay's polls, the agents took 7.0 cores instead of 7.7 (one window against its neighbours, on a busy machine).
A tick of 0.6 ms added 0.3 to 1.1 cores to 9.5. So about a fifth of the cost is fixed. The rest is for each update, and flat: no Java method exceeds 4.1% of an owner or a writer, and the largest all wait for memory.
Fewer acknowledgements or packets can therefore gain little, and were not built.

| Work | Cores |
| --- | --- |
| Calling, in 24 processes; it includes their wake-ups and the membership | 2.9 |
| Twelve copies, of which promotion is half | 2.4 |
| Relaying | 0.9 |
| Owners: executing 1.2, backups' rows 0.7, replication, frames and transport 1.3 | 3.2 |

## Stages

Means in ms, in three windows.

| Stage | Through both relays | With the [bypass](relay-bypass.md) |
| --- | --- | --- |
| Submitted, until the caller's agent sends it | 1.2, 0.9, 0.6 | 1.1, 1.4, 0.6 |
| Until the primary receives it | 1.8, 1.7, 1.6 | 1.1, 1.3, 1.0 |
| Until it is executed | 1.5, 1.2, 0.4 | 4.1, 2.1, 0.5 |
| Until it is committed | 2.2, 2.0, 2.0 | 2.3, 2.5, 2.2 |
| Until the caller receives the result | 1.9, 1.8, 1.6 | 1.3, 1.3, 1.2 |
| Until its release | 6.7, 7.0, 4.2 | 4.6, 5.7, 3.4 |
| The release delay | 9.7, 9.6, 6.4 | 7.6, 8.2, 5.2 |

The third row is the queue of the hot key's owner, whose mean a few stalls dominate. The last two stages together take about the release delay, which stalls set.
**A p99 of 5 ms is out of reach:** the first four stages alone take 4.3 ms on average.

In an allocation profile of `budget update`, none of the 45 largest sites is on the path of an update. They are the statistics that the runner asks for, the membership's messages, and the log's file checks.

## Tried and not shipped

These were switches of the temporary build, with the bypass. A second run compared more of them, but its vCPUs waited 585 s in 178, which moved the p50 of equal code between 12 and 67 ms.

| Variant | Update p50, ms | Result |
| --- | --- | --- |
| As shipped | 12.0, 11.9, 9.0 | |
| A tick of 0.6 ms | 11.0, 10.0, 7.1 | It costs the agents up to 1.1 cores, and CPU time is the scarcer. `tick_interval` selects it. |
| A cycle serves requests for 1 ms, not 0.25 | 10.4, 10.3, 9.8 | The p99 was 18 to 19 ms against 17 to 78, and the hot owner's queue 0.4 ms. But a whole tick [makes copies stale under overload](owner-cycle.md#overload), and 0.5 ms had only disturbed runs. The best candidate. |
| Owners and relays spin between ticks; no bypass | 14.7, 9.1, 10.9 against 14.5, 14.6, 10.8 | 4 more cores, and the release delay stayed at 5 to 10 ms. So late wake-ups are not its only cause. |
| A time slice of 0.1 ms; no bypass | 24.8, 12.1, 13.2 against the same | No gain |
| Owners and relays wake for each packet | 21.1 against 20.1; one window on a busy machine | 1.1 more cores |
| An owner receives again after serving, so that its packets acknowledge more | 21.2, 17.7, 12.4 against 52.4, 13.2, 16.3; a busy machine | No gain was visible. By calculation it saves 0.9 ms. |

In the disturbed run, each owner's step of backup batches took over 1.5 ms of CPU time three times a second, and receiving twice. No other step of an owner did that more than once in 10 s.
A backup that is two batches behind applies them without sending a frame in between, so that step is the next to shorten.

## The blocking update had no regression

`budget blocking` had given 1.0 ms at `fb9d6500` and 2.2 later, on different machines. On one quiet machine, with three runs at a time on 8 vCPUs each:

| Commit | p50, ms | Release delay p99, ms |
| --- | --- | --- |
| `fb9d6500` | 2.03, 1.60, 1.46, 1.60, 1.38, 1.97 | 2.5 to 3.7 |
| `ccd9a9b2`, with the trace | 1.54, 2.02, 2.41, 2.10, 1.60, 1.62 | 1.9 to 3.4 |

The path takes 0.14 to 0.18 ms, and the rest is the release delay. That follows a few stalls a second, probably behind the compiler: in one run the p50 fell from 3.3 ms after 16 s to 0.66 after 40.
Spinning without `Thread.yield` gave 2.3, 0.30 and 0.21 ms in that run, against 3.3, 1.5 and 0.66. It is not shipped, because [the yield](adaptive-spinning.md) is what protects the application's threads and detects a shared core, and that cost was not measured.
