**Not shipped.** This describes the data path rewrite, whose code is in commit 87df54d. No release contains it.

# When the agent runs, and when its messages leave

Times are from 32-vCPU AMD EPYC VMs (16 physical cores), untuned, with a secret. **Each figure is one run**, and the machines' speed varied
by the minute, so only large differences mean anything. "Peer load" is `peer-bench`: 12 members on 24 vCPUs, with `process_crash`.

## Problem

Every hop of an update waited for a timer: 2.4 ms for a blocking update in the peer load, against 0.25 ms for a bare program. Every
process also woke on every tick, with or without work.

## What was built

| Mechanism | Why this form |
| --- | --- |
| One agent thread that waits in `ppoll` for its socket and an `eventfd` | The protocol stays single-threaded, and the simulator runs it unchanged. |
| A sibling is woken by an empty datagram, once for each sleep that it announces in its ring's header | A futex cannot be polled with a socket. A FIFO needs files and their clean-up, and an abstract socket fails between network namespaces. The datagram is simulated for free. |
| A release time is `max(now, lastClosed + 1)`, not `now + releaseDelay` | The copies' freshness depends only on closed timestamps. It saves half a tick on average. |
| A result follows its frame on the same path | With the result first, each acknowledgement would make its partition stale in the caller until the next tick. |
| Between ticks, a frame goes to the caller's host only, for up to two callers | A broadcast for each blocking update costs 11 packets instead of 1. |
| A budget of 16 packets per tick, to which late timers are charged | One token bucket gives both no wait at a low rate and batches at a high one. |
| A budget of 4 direct request messages per tick | See below. |
| A second socket for datagrams that need not wake | See below. |

## The packet budget

Peer load, one blocking update in each member, before the second socket. The tick was 780 us unless stated.

| Variant | Update p50; p99, ms | Idle cores, 12 members |
| --- | --- | --- |
| Defaults, on a disturbed machine | 1.21; 3.06 | 6.9 |
| `release_delay=0` | 0.47; 1.17 | 6.4 |
| The same, 64 packets and 16 direct requests per tick | 0.41; 0.79 | 6.0 |
| The same with a tick of 2 ms | 0.42; 0.89 | 3.2 |
| Adaptive delay, tick 400 us | 0.44; 1.03 | 8.4 |
| Adaptive delay, 4 packets per tick | 0.91; 1.87 | 5.9 |

The path itself thus takes 0.41 to 0.47 ms, whatever the tick. What a user gets above that is the release delay.

## The second socket

The idle cost above is 35 us for each heartbeat, and I blamed it on the wake-ups. `SO_REUSEPORT` with a three-instruction BPF program
puts frames on a socket that nobody waits for, without a second port. The hint is the parity of the packet's sequence, so it is authenticated.

| | Every datagram wakes | Frames are deferred |
| --- | --- | --- |
| Idle cores, tick 780 us | 5.9 to 6.9 | 3.8 to 4.7 |
| Idle cores, tick 400 us | 8.4 | 5.9 to 6.5 |
| Blocking p50, adaptive delay, tick 400 us | 0.44 ms | 0.86 ms |

**The guess was only a third right.** A packet costs about 20 us for both ends even when it wakes nobody, probably because each
duty cycle starts with cold caches. And a frame now also waits for a poll, which the release delay must cover. This trade is not settled:
CPU time is what `medium.yaml` lacks, and latency is what the peer load measures. Not tried: ticks aligned between hosts, so that one wake-up
receives every frame at once.

## Direct against relayed requests

`medium.yaml`, 22 s of warm-up, no standby:

| Requests and packets per tick | Agents' cores | Local reads | Update p50 |
| --- | --- | --- | --- |
| 4 and 16 | 9.5 | 88% | 40 ms |
| 1 and 4, with frame pointers for a profile | 7.9 | 75% | 59 ms |

The machine is saturated in both, so this shows the cost of direct requests but not their gain. They have not been compared on real hosts.

A direct request takes its caller's relayed ones along. With up to 128 of them and a delay of 25 ms, 38% of all requests arrived twice. With
at most 4, 17% did.

## A collapse that did not end

At half of `medium.yaml`'s load, and with 10 vCPUs idle, only 36 to 47% of the reads were local after 30 s. Two loops kept it there:

1. Each stale read costs the agent a queue entry, retries and often a message. That kept the agents busy, a busy thread loses the scheduler's
   preference, and its frames were late again. `ReadForwarder` led the profile.
2. Results take several paths, and a caller took one out of order as a loss and repeated all its requests: over half arrived twice.

The agent now keeps a **lateness debt**, which grows while its cycles start late for over a quarter of the time. From 10 ms on, asynchronous
reads of copied tables beyond 8 are refused before they allocate. The debt also lengthens the retry timeout. A result out of order waits
for half of that timeout. Together these took the full load from 27% to 88% local; the first run had standbys and the second had none.
They were not timed separately. The price is that a stale period refuses reads that it would have answered late.

All figures precede one correction: the first 250 us of each delay no longer count. A core's ordinary wake-up alone is a quarter of the
shortest tick, so an idle member could have counted as saturated.

## Tried and removed

| Idea | Result |
| --- | --- |
| Lengthen the tick by a sixteenth of the debt | The agents of `medium.yaml` fell from 9.5 to 6 to 8.4 cores, with no better share of local reads (62 to 94%). Tuned `lan.yaml` went from a p50 of 3.3 ms to 14 and 24 ms, since the release delay follows long ticks. |
| A fixed tick of 1 or 1.5 ms with small budgets | 70% and 38% local, while other tenants took 5 to 7% of the machine. |

## Not built

- **A blocking caller that sends and receives on its own thread, and a log thread that acknowledges.** Both need a lock around the
  agent's state, whose holder could be an application thread of any priority. The bare program gains 20 to 35 us from each.
- **A thread of its own for the copy's writer in an owner's process.** In the peer load at its highest rate, the agent is always runnable, and
  applying frames is about a fifth of its profile. It is the next step for that target.

## What limits `medium.yaml`

| Observation | Figure |
| --- | --- |
| The bare program with this load, a tick of 500 us and a delay of 4 ms | 14.6 cores, 99.9% local, update p99 9.6 ms; its threads never wait for a core |
| StateGrid, after 34 s of load | 26 cores (load 15.5, agents 8.4), 94% local, p50 35 ms |
| The time that an agent waits for a core, at 10 to 30% idle | 25 to 60% |
| The same run with the agents at niceness -15 | 99.6% local, p50 26 ms; the load threads then fell behind |
| One read, with the runner's share | 750 ns, against 460; a quarter is the row's cache misses |
| One duty cycle of a process without a role | About 130 us, with a flat profile, a third of it in the kernel |

Above the 16 physical cores every thread slows down, and the release delay rises to its cap, which adds undo steps to reads and cache misses to
pending updates. So the remedy is less CPU time everywhere, and no single change. The first 10 to 25 s are limited by the
[compiler](compiler-load.md) instead.
