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

Collections are not the cause. No update allocates: the 11 MB/s of `budget update` are statistics, which the runner asks for ten times a second, the membership's messages, and the log's file checks.
