# Clock bounds

## Problem

A reader compares a closed timestamp from another host's clock with the present. It needs a proven
interval `[low, high]` for that clock on every read, without synchronized clocks, in a few
nanoseconds. The slack of `high` adds to the release delay.

## Design

- A sample is a happened-before fact: clock X showed `a` before clock Y showed `b`. Delay,
  duplication, reordering and replay cannot make it false, so no probe needs a matching reply.
- Each packet carries its send time, which bounds the sender's clock from below. It also echoes the
  tightest such sample of the receiver's clock, which bounds the sender's clock from above. An echo
  names the host instance that it refers to, so one from before a reboot is ignored.
- With a drift of at most 200 ppm, each bound is a line of fixed slope. The best sample is the best
  intercept: one volatile long per bound, and one multiplication per read.
- Neighbours exchange samples with their ordinary packets. Other pairs of hosts send one empty
  packet per 100 ms each way. A new or silent host is asked for a reply at once.
- The relay copies its samples to its siblings every 10 ms, which costs at most 2 us of slack.
- A host instance is a ring directory's inode, the boot id and the time namespace's offsets. Two
  containers that share a host name but not a clock are therefore different hosts.

## Rejected without a measurement

- **A shift for the drift** (`t >> 12`, 244 ppm): 22% wider than `Math.multiplyHigh`.
- **Kernel receive timestamps.** They would remove the wait for the receiver's next poll from a
  sample, but they are on the wall clock, and a step of that clock must change no proof.

## A flaw found in review

A reader takes the time, pauses, and then loads an intercept from a later sample. Extending that
line backwards assumes the fastest remote clock where the slowest is the worst case, so `high` is
too low by 400 ppm of the pause: 4 ms after 10 s. `getHighNs` therefore also loads the sample's time
and reverses the slope before it. `low` is left monotonic; it is then a time that the remote clock
has reached when the call returns. `ClockBoundsTest` reads at arbitrary earlier times.

## Numbers

All were measured on a loaded machine (32 cores, load average 15 to 22), in one short run each.

| `ClockBenchmark`, no allocation | ns |
| --- | --- |
| `System.nanoTime` | 30 |
| `RawMonotonicClock`: critical downcall into a thread-local array | 36 |
| The same, and both bounds | 38 |

Slack of `high` over the true time, with one thread per process on loopback sockets:

| hosts | sleep per tick | broadcast per host and tick | p50 | p99 |
| --- | --- | --- | --- | --- |
| 6, direct | 0.25 ms | 500 B | 30 us | 47 us |
| 6, direct | 0.5 ms | 48 KB | 88 us | 120 us |
| 20, two-hop | 1 ms | 100 B | 186 us | 499 us |
| 60, two-hop | 2 ms | 800 B | 325 us | 733 us |

A sample includes the wait for the receiver's next poll, and the minimum over many samples removes
it. Pairs that are not neighbours have 10 samples per second, which is the likely cause of the wider
two-hop figures. Ticks that are phase-locked between hosts would keep that wait constant.
