# Zero, fixed and adaptive release delay

## Problem

A copy may answer a read only while its last frame proves it fresh to 1 ms. A release delay extends that proof, and adds
to the latency of every update. `release_delay` selects zero, a fixed value or `adaptive`.

## Measurements

`./stategrid run scenarios/medium.yaml`, on a 32-core virtual machine. Cells are medians of three runs, with their range.

| Version | Delay | Local reads | Read p99 | Update p99 | Release delay p99 |
| --- | --- | --- | --- | --- | --- |
| Before primaries polled, short phases | Zero | 1.7% (1.0-3.4) | refused | 106 ms (26-194) | 0 |
| The same | Adaptive | 99.5% (99.2-99.8) | 1.2 us (1.1-1.6) | 14 ms (13-19) | 4.7 ms |
| e49b710 | Adaptive | 99.81% (99.46-99.85) | 1.30 us (1.29-1.76) | 6.6 ms (6.2-21) | 1.9 ms (1.5-4.2) |

`baseline.md` has the runs of the last row.

The delay that the adaptive policy chooses depends on the load:

| Load | Delay | Local reads |
| --- | --- | --- |
| 12 members without relays, 400,000 updates/s | Median 0 to 3 us | 99.94 to 99.996% |
| The same members, 1.3M updates/s on one key | Median 0.4 ms | 99.6 to 99.7% |
| The same members, 2.6 to 2.9M updates/s | Median 2.9 to 5.7 ms | 99.3 to 99.8% |
| `medium-faults.yaml` | p99 15 to 25 ms | 94.2 to 97.2% |

## Decision

Adaptive is the default, since no fixed value fits these loads, and it falls to zero where frames arrive in time. Zero did
not even lower update latency in `medium.yaml`, where almost no read was local.

## Zero against fixed, with polling primaries

`medium.yaml` at commit 77fccf9, alternately. CPU wait is the time for which the virtual CPUs waited for the host's. No run had
a violation.

| Delay | CPU wait | Local reads | Read p99 | Update p50; p99, ms | Cores |
| --- | --- | --- | --- | --- | --- |
| 0 | 73 s | 18.0% | refused | 4.29; 18.7 | 30.1 |
| 2 ms | 35 s | 97.4% | refused | 4.03; 40.6 | 28.0 |
| 0 | 18 s | 19.9% | refused | 4.05; 18.5 | 29.9 |
| 2 ms | 0.6 s | 99.86% | 1.34 us | 3.69; 7.6 | 24.3 |
| 0 | 0.5 s | 60.2% | refused | 2.49; 9.6 | 29.8 |
| 2 ms | 0.2 s | 99.30% | 1.68 us | 3.69; 53.5 | 25.1 |

A run at zero on another machine had 87.7% local reads. Zero buys no latency here: the refused reads take five cores, and
update p50 is no lower than the adaptive delay's 2.4 ms. A fixed 2 ms adds 1.3 ms to the median, and is too short when the
machine is disturbed. The adaptive delay stays the default.

## The release time

An entry used to get its own frame's closed timestamp as its release time. Freshness depends only on closed timestamps, so it now gets the earliest
time that is not closed, `max(now, lastClosed + 1)`, and the same frame closes `now + releaseDelay`. That saves one tick.

The figures from here on are from `FrameTimingMain` in `stategrid-system-tests`, for seeds 1 to 3: a simulation of 6 hosts with 2 processes each, a
tick of 480 us and private copies. Every process pauses at random. Code takes no time there, so it compares policies and predicts no real latency.

| Phase | Update p50 before, ms | After | Local reads, %, both |
| --- | --- | --- | --- |
| Quiet | 2.08, 2.09, 2.05 | 1.65, 1.67, 1.63 | 99.97, 99.93, 99.92 |
| 5 pauses a second, of 1.5 ms on average | 2.75, 2.77, 2.62 | 2.25, 2.28, 2.14 | 99.65, 99.64, 99.60 |

## A delay from frame age alone

The delay had two inputs. Copies reported a quantile of 1.6 s of frame ages five times a second, and the primary applied that four times a second.
Because that was slow to rise, the primary added three times the excess of its own heartbeat gaps, and two ticks in large clusters. It was as slow
to fall: 2 s after a burst, the median update had still taken 13 ms.

Raising the delay by 1 ms costs every update 1 ms, and saves 1 ms of stale reads for each stall that exceeds it. So the best delay is the one that is exceeded
at a fixed rate. In the first tuning, a copy takes the greatest age in each 25 ms, and reports the third greatest of the last 32: about 3.6 excesses a second. It never reports
more than the greatest of the last 12, adds an eighth, and reports a change of a quarter at once. The primary's other inputs are gone.

| Phase | Local reads before, % | After | Update p50; p99 before, ms | After |
| --- | --- | --- | --- | --- |
| Quiet | 99.92 to 99.97 | 99.998 to 100 | 1.63 to 1.67; 2.5 | 1.73 to 1.74; 2.5 |
| A pause of 4 ms every 2 s | 99.63 to 99.79 | 99.81 to 99.84 | 1.66; 2.6 to 2.7 | 1.75 to 1.76; 2.5 to 2.7 |
| 5 pauses of 1.5 ms a second | 99.60 to 99.65 | 99.71 to 99.73 | 2.1 to 2.3; 3.8 to 4.0 | 2.5 to 3.3; **5.2 to 5.5** |
| A burst of 1 s: 30 pauses of 5 ms | 91.9 to 92.4 | 96.6 to 97.3 | 6.1 to 8.7; 30 to 33 | **16**; 33 to 37 |
| The 2 s after it | 99.85 to 99.99 | 99.996 to 100 | **13 to 14**; 18 | **1.8**; 19 to 23 |

So it halves the stale reads and recovers in about 350 ms, and it pays with latency while processes keep pausing. No delay gives both 99.9% local reads
and a p99 of 5 ms at 5 pauses a second; only fewer pauses do.

| Variant | Result |
| --- | --- |
| Counting every frame of a backlog | My first version. One pause then filled two windows, and two pauses raised the delay: p99 was 3.3 to 6.4 ms with rare pauses. Only a rising age counts now. |
| No margin | 0.1 ms faster, but 99.80 to 99.84% local when quiet |
| The greatest of the last 6 windows | 99.90 to 99.96% when quiet |
| No limit by the latest windows | 0.1% more local reads with frequent pauses, but the delay stays for 750 ms |
| The fourth greatest, and the last 16 | p99 0.7 ms lower with frequent pauses, for 0.1% fewer local reads, and 1% fewer in the burst |

The second to fourth were run with the first version.

## Real processes changed the tuning

Three members on 4 shared, disturbed vCPUs, with 10,000 updates and 200,000 reads a second, for 12 s after a warm-up. `c222ac74` and `47f1a00b`, which has both
changes above, ran alternately. Compilers still took 0.35 to 0.87 cores, so the runs are noisy.

| | Before | After |
| --- | --- | --- |
| Update p50, ms | 6.7, 10.9, 4.1 | 5.3, 10.4, 3.5 |
| Update p99, ms | 127, 679, 10.8 | 25, 175, 14.5 |
| Local reads, % | 98.46, 97.85, 99.42 | **98.30, 96.01, 99.12** |

Against the simulation, the local share fell in each pair. To compare policies without the noise, I recorded every frame's age in one run of 73 s, and
replayed each policy on that trace. For the policy that had run, the replay gave 0.78% stale time, and the run had 0.68% stale reads.

| Policy | Stale time, % | Mean delay, ms |
| --- | --- | --- |
| The old reports, without the primary's own term, which the trace cannot show | 0.91 | 1.9 |
| Third greatest of 32 windows, at most the greatest of the last 12 | 0.78 | 2.2 |
| Fourth of 64; the last 16 | 0.63 | 2.6 |
| **Third of 64; the last 20** | 0.51 | 3.1 |
| Third of 64; no limit | 0.38 | 3.6 |
| Fixed | 0.89; 0.31; 0.13; 0.03 | 2; 4; 6; 10 |

All lie near the curve of the fixed delays: on a steady load, no estimator is better than another, and each only selects a point. I had hoped for more.
The old primary's term probably explains the better local share of the old runs. **The third greatest of 64 windows, limited by the last 20, ships:** read p99 needs over 99% local
reads, which matters more than 1 ms of update latency. It falls about 550 ms after a burst. In the simulation it changes nothing when quiet, and with frequent pauses it has
99.65 to 99.77% local reads instead of 99.46 to 99.56, at a p50 of 2.6 ms instead of 1.4. This tuning was not run on real processes.

On that machine, 99.9% would need a delay of about 7 ms. A p99 of 5 ms with it is a matter of stalls, and not of the policy.

## The last tuning, with real agents

Three hosts of two members in one JVM on 4 shared vCPUs, with 50,000 updates and 300,000 reads a second. Three alternating runs, each the mean of four windows of 3 s. The last run of the shipped tuning was probably disturbed by a build.

| Tuning | Local reads, % | Update p50, ms |
| --- | --- | --- |
| Third of 32 windows; the last 12 | 99.75, 99.74, 99.70 | 4.2, 4.6, 4.7 |
| **Third of 64; the last 20** | 99.86, 99.89, 99.40 | 5.1, 6.1, 8.7 |

In the first two pairs it halves the stale reads for 1 to 1.5 ms, as the replay had predicted, so it stays.

## Why the delay stays near 10 ms at full size

A temporary trace recorded each duty cycle that began or ended 1.5 ms late, with the thread's CPU time, its time in the run queue, and the JVM's safepoints. Six runs of `medium.yaml` at `4b2aa8bf`, on a quiet machine with 24 of 32 vCPUs busy.
The median delay was 7 to 14 ms in each second.

| Cause, in the default run | Count in 12 s, over six processes | Duration |
| --- | --- | --- |
| An owner wakes late | 886 | Mostly 3 to 5 ms, which is the scheduler's tick of 4 ms |
| A writer wakes late | 494 | The same |
| An owner computes in the partitions' step, before its frame is sent | 1,082 | 1.5 to 10 ms |
| An owner is preempted in that step | 533 | The same |
| Collections, in all 24 processes | 5 | 6 to 75 ms |

**I had expected collections or the policy.** But a frame passes three agents, each of which waits in the run queue for 10 to 30% of the time, and one or two such waits make the delay. A fixed delay of 4 ms gave 80% local reads, and still an update p50 of 9.9 ms.
So no estimator reaches a p99 of 5 ms at that utilization, and the monitors were not merged: `CongestionMonitor` sets leases and transfer rates, and never the delay.

The agent asked for a time slice of 0.2 ms, which ends within most duty cycles under load. With 1.5 ms, the time in the run queue fell from 21 and 19% to 13 and 10% for writers, from 17 and 13% to 11 and 10% for owners, and from 18 and 17% to 8 and 6% for standbys.
Update p50 fell from 16.8 and 15.5 ms to 16.0 and 13.4, in two pairs of runs. The slice is now 1.2 ms, because it must be below the default, which is 1.4 ms on two cores.
A later comparison in one disturbed run showed no difference in the median. All agents together waited in the run queue for 4.5, 4.9 and 2.9 s in a second with 0.2 ms, and for 4.2, 3.3 and 2.1 s in the windows before, which had 1.2 ms but no bypass. With 0.1 ms [on a quiet machine](update-stages.md#tried-and-not-shipped), the p50 was worse in two of three windows.

An owner now [sends its frames to the other hosts itself](relay-bypass.md), which removes one of the three agents in clusters of up to 16 hosts.
