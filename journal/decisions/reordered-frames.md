# A gap waits for reordered frames

## Problem

A detour or a change of the relay reorders frames. A copy asked for a repair at the next tick after any gap, and the primary sent the entries again.
So lateness created work, on links and agents that were already late (I23).

## Options

`FrameTimingMain`, seeds 1 to 3: 6 simulated hosts with shared copies, and a tick of 480 us. In one phase of 2 s, 2% of the packets are up to 2 ms late. In another
of 3 s, 0.5% are lost.

| A gap waits | Reordering: requests | Local reads, % | Loss: requests | Local reads, % |
| --- | --- | --- | --- | --- |
| Until the next tick | 2,417, 2,530, 2,445 | 99.82, 99.80, 99.79 | 1,508, 1,741, 1,715 | 99.87, 99.85, 99.84 |
| A quarter of the retry timeout | 0, 0, 0 | 99.66, 99.67, 99.70 | 1,555, 1,634, 1,470 | 99.48, 99.51, 99.54 |
| **As long as frames were overtaken in the last 1 to 2 s** | 6, 18, 12 | 99.68, 99.63, 99.67 | 1,105, 1,412, 1,355 | 99.86, 99.82, 99.76 |

## Decision

The measured wait, in `ReorderMeter`, up to half a retry timeout. A fixed wait triples the stale reads on a network that only loses packets. A frame's
send time shows that it was overtaken, so this needs no clock bounds and no new field. A frame that repairs a gap has a new send time, and does not count.

The cost is 0.15% of the local reads under reordering: on this fast network, a repair could arrive before the late frame. I had not expected that.
The first reordering after a quiet time still causes a repair.

`copy_repairs` and `replica_repairs` now count only gaps for which a request was sent.

## What was left

- A loss costs one request for each partition that had entries in the lost packet. Earlier it cost that for each process of the host too; one copy per host ended that.
- A request covers the first missing entry to the last. With two gaps, the entries between them are sent again. One gap for each request would cost a round trip for each
  gap on a lossy link; a list of gaps was not built.
- The requests that a relay's pause causes, 0 to 285 in a phase with pauses, did not change measurably.
- Backups still ask at once.
