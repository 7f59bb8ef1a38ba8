# When the agent runs, and when its messages leave

## Problem

Nothing woke an agent, so each hop of an update waited for a tick, and every process paid for every tick. In `medium.yaml` without any fault,
mere lateness also caused about 100 relay changes and as many link timeouts in one run, each of which reordered, lost or doubled messages.

## Design

| Mechanism | Why this form |
| --- | --- |
| The agent waits in `ppoll` for its socket and an `eventfd` | The protocol stays single-threaded. The simulator runs a duty cycle only for a timer or an event, so `WakeUpTest` sees a lost wake-up. |
| A sibling is woken by an empty datagram, once for each sleep that it announces | Only the target of a ring record is woken. Frames wake nobody but the relay. |
| One token bucket, charged for wake-ups, datagrams between ticks, requests and results, and late timers | Load by itself leaves only the ticks, so a loaded cluster costs what it did. |
| While the relay's debt is near its limit, its siblings wait for their ticks too | Their earlier cycles would gain nothing. The relay's state depends on its load alone, so the two cannot lock each other in. |
| Between ticks, a frame goes only to its caller's host, on the result's route | The caller's copy has its write at once, and other hosts get it with the tick's packet. |
| A larger budget, and [spinning](adaptive-spinning.md), only for closed-loop callers | Nobody else's throughput depends on the latency. |
| A member without a role sleeps until its heartbeat, and skips frames in the rings without copying them | The planned sleep counts as running time for timeouts, and not as a pause or as lateness. |
| Control steps run after a message, during a save, or every 0.8 ms | They no longer run in each cycle. |
| The lease renewals of all partitions fall on the same tick | They share packets. Not measured alone. |

Requests still take one route, through the relays. The request router, the second socket and the segmented transport of the first attempt were left out.

## Measurements

One JVM on 4 cores of a shared virtual machine, which lost up to 7% of its time to the hypervisor; encrypted, `process_crash`, 2,000 rows. Three alternating runs each.
"Before" is the parent of "Start duty cycles on events, within a budget"; "after" also has other changes of the update path from the same day.

| Case | Figure | Before | After |
| --- | --- | --- | --- |
| One blocking caller, 3 hosts, `release_delay=0` | p50, us | 1,156, 1,148, 1,124 | **123, 138, 111** |
| | p99, us | 1,765, 1,730, 1,717 | 450, 763, 460 |
| | Agents' cores | 0.97, 0.94, 0.88 | 2.49, 2.44, 2.58 |
| The same with the adaptive delay, 7 s after the start | p50, us | 1,448, 1,745, 1,174 | **3,001, 2,755, 3,459: worse** |
| | Release delay, us | 590, 479, 136 | 2,704, 1,982, 3,794 |
| The same once the compiler is quiet; one run, two windows | p50, us | 2,063, 2,285 | 572, 1,206 |
| 3 hosts of 4 processes, tick 1 ms, 30,000 updates/s | Agents' cores | 1.26, 1.31, 1.42 | 1.16, 1.62, 1.25 |
| The same, idle | Without a role, % of a core | 3.3, 3.7, 3.6 | **0.5, 0.6, 0.6** |
| | Standby | 4.3, 5.1, 5.0 | 1.9, 2.0, 1.9 |
| | Relay | 7.3, 9.8, 9.5 | **16.6, 18.0, 16.4: worse** |
| | Owner | 7.3, 8.0, 7.7 | **11.0, 12.6, 11.2: worse** |

The path is ten times faster, but **with default settings a blocking update is bounded by the release delay**, which covers nearly the longest recent stall.
On these 4 cores, with the compiler still running, it was larger than before. Spinning is not the cause (2.4 and 2.5 ms without it). With the
shorter memory that the release delay had in the "before" commit, the p50 was 1.4 and 1.6 ms. The probable remainder is that busier agents wait
longer behind the compiler: after a warm-up the order reverses. The target of 0.39 ms was not reached with the adaptive delay on this machine.

An idle relay is dearer because every heartbeat frame wakes it. Only a second socket would avoid that, and it doubled the latency in the first attempt.

## The budget: three wrong guesses

Each figure is one run.

| Budget | Result |
| --- | --- |
| 48 operations per tick, and spinning whenever waits are short | 3.0 cores at 60,000 updates/s with 9 members, against 1.5 on ticks alone, for the same latency. Nine agents spun on four cores, and their short yields suspended nothing. |
| 24 per tick, and spinning only for closed loops | 1.6 cores there. But 40,000 updates/s at a tick of 480 us stayed just below the limit, and took 3.0 cores against 1.7. A wake-up was charged 20 us and cost about 50; `finish_task_switch` alone was 20% of the profile. |
| Costs in time: 200 us for a wake-up, 25 for a message | Still 2.9 cores: the relay was nearly out of credit, but each sibling spent its own budget on cycles that the relay could not forward. |
| **100 us for a message, and callers without ticks while unloaded** | 2.25 cores in that case, at a noisier time; equal to ticks alone in the table above. |

## The default tick

`medium.yaml` on 32 vCPUs, which it saturates; two or three runs each.

| Tick | Cores | Agents without a role, cores | Update p50, ms |
| --- | --- | --- | --- |
| 480 us | 28.4, 28.4, 27.8 | 1.1 to 1.25 | 209, 394, 31 |
| 1 ms | 26.7, 27.4 | 0.8 | 52, 30 |
| 2 ms | 27.1, 28.5 | 0.65 | 42, 45 |

Members now count 40 us each up to 1 ms, which gives 960 us there. Under load an update waits for about nine half ticks, so **a p99 of 5 ms is out of reach at this
tick** (8.7 ms at best in the small cluster). Lengthening the tick only under load was not built: each change would make reads stale until the release delay had followed.

## Lateness

| Change | Reason |
| --- | --- |
| A ring record names the relay that its writer has chosen | Each reader used to decide whether it forwards, so a relay that returned repeated what its substitute had sent. |
| A gap raises a link's timeout at once, and a relay's up to 20 ms; both decay in 8 s, not 2 | One gap used to double the timeout at most, and was soon forgotten, so every stall of a saturated machine caused a detour. Without the limit of 20 ms, the standby got no frames during a writer's repeated pauses of 50 ms. |
| A silent relay's file lock is probed every 5 ms | A crash is thus found as fast as before. A dead *host* that forwards for others is found later if it was recently late. |
| The writer of the host's copy never yields the relay's role for its load | It must apply every frame anyway. |

`ReroutingTest` has a case for each. Their effect at full size was not measured separately.

**Not done:** one lateness signal in place of `CongestionMonitor`, `SaturationMeter` and `PauseMeter`. They act on time scales from 100 ms to minutes, many
fault tests depend on them, and merging them saves no CPU time.

## Faults that the faster agent exposed

| Fault | Fix |
| --- | --- |
| A result that overtook a lost one freed its share of the send window, although the replicas keep it. With a shorter round trip, their memory reached 6 MB. | The charge ends when all earlier results have arrived. |
| A change of the coordinator reset a member's link probes, so a degraded host got its primaries back. | Only a silent coordinator resets them. |
| A replaced primary behind a lossy link counted as a lost source before it counted as a slow one, and was tried twice: 1.03 s instead of 0.53. | The checks have the other order. |
| An imported copy forgot that a primary was silent. | It takes over the time of the last frame. |

## Segmentation offload

At an MTU of 1,500 bytes, the segments of one packet pass through the kernel as one message (`UDP_SEGMENT`, `UDP_GRO`). Sending and receiving 20,000 bytes
on loopback took 65, 71 and 68 us before, and **11.7, 8.4 and 10.6 us** after. It was not run on a real network device. Shorter datagrams are never joined.
A message that the kernel refuses is sent again as single datagrams.

Decrypting from the socket buffer was not built: the copies are 1% of a relay's profile at full size, and the cipher itself 5%.

## The first attempt, in commit 87df54d

That rewrite of the data path was never released. Its measurements led to the design above.

Times are from 32-vCPU AMD EPYC VMs (16 physical cores), untuned, with a secret. **Each figure is one run**, and the machines' speed varied
by the minute, so only large differences mean anything. "Peer load" is `peer-bench`: 12 members on 24 vCPUs, with `process_crash`.

### Problem

Every hop of an update waited for a timer: 2.4 ms for a blocking update in the peer load, against 0.25 ms for a bare program. Every
process also woke on every tick, with or without work.

### What was built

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

### The packet budget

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

### The second socket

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

### Direct against relayed requests

`medium.yaml`, 22 s of warm-up, no standby:

| Requests and packets per tick | Agents' cores | Local reads | Update p50 |
| --- | --- | --- | --- |
| 4 and 16 | 9.5 | 88% | 40 ms |
| 1 and 4, with frame pointers for a profile | 7.9 | 75% | 59 ms |

The machine is saturated in both, so this shows the cost of direct requests but not their gain. They have not been compared on real hosts.

A direct request takes its caller's relayed ones along. With up to 128 of them and a delay of 25 ms, 38% of all requests arrived twice. With
at most 4, 17% did.

### A collapse that did not end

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

### Tried and removed

| Idea | Result |
| --- | --- |
| Lengthen the tick by a sixteenth of the debt | The agents of `medium.yaml` fell from 9.5 to 6 to 8.4 cores, with no better share of local reads (62 to 94%). Tuned `lan.yaml` went from a p50 of 3.3 ms to 14 and 24 ms, since the release delay follows long ticks. |
| A fixed tick of 1 or 1.5 ms with small budgets | 70% and 38% local, while other tenants took 5 to 7% of the machine. |

### Not built

- **A blocking caller that sends and receives on its own thread, and a log thread that acknowledges.** Both need a lock around the
  agent's state, whose holder could be an application thread of any priority. The bare program gains 20 to 35 us from each.
- **A thread of its own for the copy's writer in an owner's process.** In the peer load at its highest rate, the agent is always runnable, and
  applying frames is about a fifth of its profile. It is the next step for that target.

### What limits `medium.yaml`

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
