# The cost of stale reads and of the idle duty cycle

## Problem

A late agent makes reads stale, and each stale read then allocated and queued on that agent, against I23. `medium.yaml` has about
180,000 stale reads a second. The design review also counted 955 hot methods in an idle cluster, 437 of them in the control plane,
and proposed to run those steps only on a deadline.

## Method

One JVM on four shared cores: three owners and three plain members on six hosts, 60 partitions, 200 rows, encrypted, a fixed tick of
480 us. No release delay and `max_staleness` of 100 us make the reads of one plain member stale. The figures are thread CPU times over
3 s, after 7 s of warm-up, in three alternating runs. The agent's cost is its time minus that of an idle plain agent in the same run.
That idle time varied from 72 to 113 ms a second, so small differences mean little. Recovery from overload was not measured.

## Steps

| Step | Figure | Before | After | Result |
| --- | --- | --- | --- | --- |
| Refuse an excess `readAsync` before copying its rows | Caller, us per read | 0.91, 1.54, 1.01 | 0.37, 0.37, 0.31 | Kept |
| | Bytes per read, whole JVM | 704, 689, 689 | 51, 51, 50 | |
| Take the start time at the call, index only sent reads, visit only partitions with waiting reads | Agent, us per asynchronous read | 0.78, 1.18, 1.08 | 0.68, 1.12, 1.06 | Kept; small |
| | The reading agent's time over an idle agent's | 1.79, 1.90, 1.89 | 1.56, 1.64, 1.67, at 4 to 8% fewer reads | |
| A blocking read polls the copy every 500 us; 16 threads | Agent, us per read | 7.6, 8.7, 8.2 | 0.0, 0.2, 0.0 | Kept; a trade-off |
| | Agent and caller, us per read | 17, 21, 19 | 20, 29, 26 | |
| | Mean latency, us | 559, 635, 595 | 790, 949, 874 | |
| The same every 250 us | Agent and caller, us per read | 25, 27, 20 | 31, 35, 41 | Replaced |
| | Mean latency, us | 714, 870, 617 | 782, 887, 1,082 | |
| The watchdog of a member that never had a replica wakes every 50 ms, not 5 | Watchdog, ms a second | 4.6, 5.5, 3.9 | 0.6, 0.7, 0.6 | Kept |
| One pool task runs all callbacks of a duty cycle | Callback threads and caller, us per read | 2.15, 2.73, 1.87 | 1.92, 2.66, 2.58 | Removed |

The removed code is in the commit "Run the callbacks of a duty cycle as one pool task"; "Run each callback as its own pool task
again" reverts it.

## Why blocking reads poll

The expectation was that they would become cheaper. They did not: a timed sleep costs the caller more than being woken, and some
reads sleep twice. But the agent no longer wakes each thread, which took it 22% of a core here, and the agent is the thread whose
lateness makes reads stale. The price is 0.3 ms and 3 to 8 us for each stale blocking read.

A read goes to the agent at once if its copy is a retry timeout behind, so a failover does not make every read wait first. At most 16
threads poll, because [thousands would wake too often](blocking-calls.md). Threads of a fork-join pool do not, because the pool
replaces only a thread that waits for a future.

## The idle duty cycle

One `perf` profile of the six idle agents, with the steps excluded from inlining:

| Work | Share |
| --- | --- |
| `sendmmsg` | 23% |
| Sleeping and waking | 19% |
| Decrypting and dispatching packets, of which frames take 7% | 12% |
| `recvmmsg` | 7% |
| `PartitionAgent.doWork` | 3.5% |
| `ClusterAgent.doWork`, of which heartbeats and reports, already on deadlines, take 2.2% | 3.4% |
| `RowMemoryMonitor.doWork` | 0.6% |

Deadlines for the cold steps could save about 2%, and would touch the failure detector's clock, so they were not built. The count of
hot methods was a poor guide to CPU time; its effect on compilation was not measured. Only fewer wake-ups and packets can make an
idle agent much cheaper, which needs the [event-driven agent](../decisions/event-driven-agent.md).

Of the other threads, the page populator used no measurable time. The directory stamp takes 2 ms a second on each member, and the log
writer and syncer together 6 on average. They verify files, and were left unchanged. Callback threads take 1.1 to 1.8 us for each stale
asynchronous read, which would be about 0.25 cores in `medium.yaml`.

## Asynchronous reads

185,000 stale `readAsync` calls a second, with old and new running at the same time. Thread CPU ns for each call, in three runs.

| Step | Thread | Before | After | Result |
| --- | --- | --- | --- | --- |
| The second step above, measured again | Agent | 1,275, 1,230, 933 | 856, 845, 627 | Kept |
| | Caller | 676, 606, 517 | 812, 807, 659 | A third of the old calls ended at once, and none of the new |
| [Cheaper futures](caller-cost.md), across separate runs | Callback | 1,104, 959, 689 | 403, 481, 522 | Kept |
| A callback thread copies the rows | Agent | 786, 918, 943 | 662, 669, 772 | Removed: commit `9ac21d68`, reverted by `c81cb615` |
| | Callback | 403, 481, 522 | 1,098, 1,068, 1,171 | |
| A queue instead of a hash set of waiting reads | Agent | 795, 860, 827 | 783, 828, 811 | Kept |

The wrong guess was that the agent's cost is the read. It is the 750 bytes that each call creates on one core, and that two other cores then load.
**A stale `readAsync` still costs 1.8 to 2 us, four local reads, so it misses I23.** Only `max_forwarded_reads` bounds that. A thread that repeats `tryRead` itself pays one
more read and involves no other thread. The manual now advises that, and the runner does it.
