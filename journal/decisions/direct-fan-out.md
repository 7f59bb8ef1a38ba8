# A longer tick and no forwarders on 60 hosts

## Problem

On 60 virtual machines of 4 cores, a seventh to a quarter of the reads were not local, and most of the CPU time did not follow the load ([the table](time-at-full-size.md)).
The questions for the machines were which part of the path makes frames late, and what the fixed cost consists of. One machine cannot run 60 hosts in real time.

## Method

240 untuned processes ran the steady phase of `full-day.yaml`, with `fsync` and `max_read_lead=4ms`. Each row is one run of 30 s, and none had a violation.
**Only rows of one set of machines compare.** In sets 2 to 5, the hypervisor withheld 1 to 2.4 cores from 7 to 10 hosts. The limit is the bare program, with a release delay of 48 ms.
A temporary trace on four hosts recorded each frame's time at its owner, its relay, its forwarder and the copy.

## What makes a read stale

With two hops and a tick of 4.8 ms, the traced hosts' stale time had these causes:

| Cause | Share of the time, % |
| --- | --- |
| A frame was late in transit through a forwarder | 4.9 |
| A gap, until its repair | 1.7 to 2.8 |
| The primary was late | 0.3 |

**My wrong guess was late primaries.** A host forwards for a group of others, so each starved host delays many healthy ones, whatever roles it has lost.

## Options

| Set (the limit's local reads, %; cores for each host) | Design | Local reads, %: all; the median host | Opening, % | Update p50; p99, ms | Cores of all hosts |
| --- | --- | --- | --- | --- | --- |
| 1 (99.2; 0.56) | `5e5380fb`: two hops, a tick of 4.8 ms, a release delay of up to 48 ms | 85.7; 88.7 | 71.6 | 80; 604 | 109 |
| 1 | With `release_delay=96ms`; 56 hosts reported | 95.1; 97.2 | 84.0 | 124; 382 | 96 |
| 1 | With a tick of 10 ms, and no standby | 98.95; 99.6 | 91.6 | 141; 214 | 65 |
| 2 (96.3; 0.61) | Two hops, a tick of 9.6 ms, fewer polls; 58 hosts reported | 86.1; 94.2 | 76.4 | 138; 1,010 | 99 |
| 3 (98.1; 0.58) | The same | 86.1; 94.3 | 75.8 | 138; 2,470 | 101 |
| 3 | Direct, with a tick of 19.2 ms | 88.6; 97.9 | 81.4 | 141; 776 | 90 |
| 4 (96.4; 0.56) | **Direct, a tick of 9.6 ms, a round of two ticks that the owner triggers** | 89.1; 98.4 | 78.6 | 124; 1,760 | 88 |

A longer tick alone saves wake-ups and packets: the tunnel's cost fell from 1.07 cores for each host to 0.62 to 0.66, and direct sending raises it to 0.75. But it keeps the forwarders, and so the median host stayed at 94%.
Direct sending needs 59 packets for each round instead of about 14, so it pays only when the round is long: 3,940 packets/s for each host, against 2,480.

A tick of 19.2 ms makes every other step wait that long too. With independent timers, a frame also waits for its relay's next tick: its median age at a copy was 16 to 19 ms.
Now only the heartbeat and the relay's packets have the long interval, and the relay sends as soon as its owner's heartbeat arrives. The median age is 6 to 7 ms.

## The relay's thread, and the margin

Of the frames older than 60 ms, about 90% had waited in the sender's relay; few in the tunnel or at the owner. The relay also wrote its host's copy, and was its busiest thread,
while a fourth process slept. The following runs are from one set, in this order. Its limit had 96.7% local reads, an update p99 of 153 ms and 0.57 cores. The hosts that the hypervisor starved changed from run to run.

| Variant | Release delay, ms | Local reads, %: all; the median host | Opening, % | Update p50; p99, ms | The busiest agent runs; waits | Cores of all hosts |
| --- | --- | --- | --- | --- | --- | --- |
| The process without a role relays | 96 | 93.6; 99.85 | 89.4 | 126; 591 | 0.18; 0.10 | 81 |
| The writer relays | 41 | 96.5; 99.36 | 90.7 | 83; 457 | 0.27; 0.11 | 77 |
| The process without a role relays | 63 | 98.7; 99.72 | 94.2 | 102; 203 | 0.17; 0.07 | 77 |
| The writer relays | 69 | 96.5; 99.05 | 90.7 | 89; 505 | 0.27; 0.12 | 83 |
| The writer relays, with a margin of one round | 65 | 98.9; 99.55 | 84.3 | 101; 233 | 0.27; 0.11 | 76 |
| The writer relays, with a margin of three rounds | 96 | 99.2; 99.94 | 86.7 | 122; 200 | 0.27; 0.08 | 73 |
| **The process without a role, and two rounds;** four hosts were profiled or logged | 96 | 97.2; 99.60 | 96.2 | 127; 512 | 0.17; 0.08 | 80 |

The figure for all hosts mostly counts the starved ones, so only the median compares. Each change raised it in both of its runs, but the dedicated relay's first run also had the longer delay.

The adaptive delay leaves 2 of 64 windows uncovered by design, which on these machines is nearly the 1% that the read p99 allows. A margin alone made the opening worse:
the compilers took 26 to 28 cores instead of 17 to 18. I suspect that fewer stale reads in light trading leave the forwarded path uncompiled, but the dedicated relay's runs had as few, and took 20.

Letting the writer's relay send before it receives, on every second host of another run, showed no clear gain: 1,002, 1,742 and 1,767 late frames on three traced hosts, against 1,058, 2,259 and 2,076.

## Decision

- The tick counts 40 us for each member, up to 10 ms. The adaptive release delay may reach ten ticks.
- A cluster of over 16 hosts is *wide* if its tick has 120 us for each host. It then has no forwarders.
- A relay polls at most five times in a tick, and the other processes twice.
- In a wide cluster, a process without a role is the relay, and the release delay has a margin of two rounds.

No checked rule changed: these are times and routes. `WideClusterTest` runs the layout in the simulator, and 28 random seeds with 20 hosts of two processes passed.

## What it costs

- **The median update takes 124 ms instead of 80,** because the release delay reaches its higher limit on these machines. `tick_interval=4800us` restores the timing of release 0.4.
- A primary's host sends each frame 59 times. The host of the hottest partition of `full-maintenance.yaml` sent 111 MB/s, and the median host 16. The rule counts packets, not bytes.
- A standby relieves a late writer more often, since its frames no longer depend on that writer: 83 to 126 swaps in 30 s against 14. A swap imports nothing.
- A restarted process without a role becomes the relay with cold code.
- A send window holds a fixed amount and the round trip is longer, so one caller's highest rate to one partition should be about a third lower. That was not measured.
