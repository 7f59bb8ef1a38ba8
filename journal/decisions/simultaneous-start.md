# Starting 240 processes at once on one machine

## Problem

`full-packed.yaml` did not form a cluster within `join_timeout`, 2 minutes. The logs named 16 different coordinators, and each waited for "the declarations of 25 to 69 more voters or owners".
Thread statistics showed agents at 10 to 12 cores and optimizing compilers at 4 to 8, before any member was admitted.

## Causes

| Cause | Change |
| --- | --- |
| A member knew no cluster size before its admission, so it had the shortest tick: 4,000 interpreted duty cycles a second. [An unreleased rewrite](compiler-load.md) had found the same, and its fix had not been ported. | The longest tick until the admission |
| `Grid.join` polled the agent every 2 ms, and each poll ran a duty cycle. The joining threads alone took 4 cores. | The interval is 1/64 of the wait, at most 100 ms |
| Every seed is a voter of a new cluster. Its leader sent 240 heartbeats every 10 ms, and 240 election timers of 50 ms ran on saturated cores. | The interval is 1 ms for each voter, and the timeout at least five intervals. Groups of up to 10 are unchanged. |
| Applicants repeated their heartbeats every 40 ms, to up to five addresses, and each receiver forwarded them. | They back off to the interval of a cluster of that size |
| The runner listed all 240 processes as seeds. Without a coordinator, each heartbeat's reply lists every voter, at a quadratic cost on both sides. | One seed for each host, as in the simulator. The quadratic cost remains for a user with hundreds of seeds. |

Each step is one run on a 32-vCPU machine, since a run takes up to 7 minutes. The changes were not timed one by one.

| Commit | CPU wait, s | Result |
| --- | --- | --- |
| `fb9d6500` | | Not joined after 2 minutes |
| `ae4ad802`: tick, election timer, applicants | 158 | Not joined after 2 minutes. Agents 11 cores, joining threads 4. |
| `e278bf12`: also the poll and the seeds | 35 | Joined in 115 s, and loaded in 72 s. Under the load, the heaps grew until the kernel killed workers at 125 GiB. |

My wrong guess was that the protocol alone kept the cluster from forming. The simulator, which charges no CPU time, forms it in under 1 s with all 240 as seeds.

## What a start costs

One JVM takes about 8 s of CPU time until it has joined and run for a few seconds, so 240 need a minute of the whole machine. A profile of six:

| Part | Share, % |
| --- | --- |
| The optimizing compiler; the first-tier compiler | 21 to 40; 14 to 18 (by thread name; with the threads that have exited) |
| Linking native calls | 6 |
| Loading classes | 5 |
| Building the records' codecs from method handles | 4 |
| Lambdas and other method handles | 4 |

A start defines 1,200 classes for method handles and 750 for lambdas, and about a third of the compiled bytecode is the JDK's code for that.
Building a codec at its first use would save some of it, but would move a stall of milliseconds into a processor's first call, on the agent. I did not build that.
An ahead-of-time cache would remove most of it, but is a JVM flag of the application.

## The first statistics call

The first `getStatistics` linked a dozen method references on the running agent, which stalled it at the start of each measured phase, as a first scrape of the metrics would.
The constructor now makes that call. Seen from the caller, in three alternating runs on busy cores, the first call took 40, 33 and 47 ms before, and 15, 12 and 13 ms after; a second takes 1.4 to 3.5.
