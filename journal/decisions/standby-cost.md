# What the standby and the overlay cost on 60 hosts

## Problem

The relay and the standby took 0.60 cores on each of 60 hosts, and the bare program 0.14. The first profile, in thousandths of a core for each host:

| Work | Cost |
| --- | --- |
| Reads that are not local: forwarding, answering and waiting | 350 |
| The standby | 160 |
| The writer applies frames | 137 |
| Reads search the overlay | 120 |
| The log | 120 |
| Compilers | 160 |

**So staleness itself was the largest cost,** and it feeds itself: a late host forwards its reads, which makes it and the primaries later. Application threads allocated 19 MB/s on each host for those reads.
The grid's threads allocated 6.7 MB/s, for forwarded reads, cluster states and statistics. [Removing the forwarders](direct-fan-out.md) and [most primary changes](one-placement-rule.md) came first for that reason.

## Promotion at the time of the read

A copy promoted a write once its release time had passed the *lower* bound of the primary's clock. A read uses the *upper* bound, less the allowed staleness. On a network with a round trip of 2 to 3 ms,
every hot row was therefore in the overlay, and each read of it searched there. A copy now promotes at the time that reads use, and includes the writes that fall due before its next cycle. The search fell from about 120 to 30.

## Designs of the standby

One run gave each host one of five variants, so that all shared the machines and the minute. The figures are medians of 5 to 8 hosts, in cores.

| Variant | The standby's agent | All agents of the host |
| --- | --- | --- |
| **It applies frames like a writer** | 0.155 | 0.627 |
| It bypasses the overlay | 0.139 | 0.575 |
| It promotes each write at once, while that is cached | 0.151 | 0.687 |
| No standby: the process only submits | 0.043 | 0.543 |
| Every copy promotes without its batch of prefetches | | 0.774 |

The totals differ by more than the variants explain, because the hosts do. A standby costs 0.11 cores, and the cheaper variants save at most 0.016: decoding and the rows' cache misses remain.
The bypass also [makes a takeover run cold code](host-copy.md). The batch of prefetches, which had shown no gain on real processes, saves about 0.14 cores here, and stays.

**The standby stays as it is.** Without it, a writer's crash refuses its host's reads for 170 to 600 ms. These designs were only reasoned about, and not built:

| Design | Why not |
| --- | --- |
| A successor continues in the dead writer's mapping | A paused writer looks dead, and may write again. That needs a kill, or a proof for each store. |
| A successor overlays the old mapping, which it leaves unchanged | Every read needs two lookups and a second proof, and the paused writer still changes the base. |
| A spare imports the mapping now and then, and replays at a takeover | The replay is the outage that the standby exists to avoid. |

## The opening

From a tenth of the load to all of it, the local reads dip for 2 to 8 s. Three causes showed in the compilers' logs and the traces:

1. The runner timed every read in light trading, so its untimed path was first compiled at the opening. It now uses both paths from 2,000 reads/s. The compilers' 0.40 cores became 0.32. That is no gain of the product.
2. The first stale reads start a burst of compilation for the forwarded path, on hosts that are already late.
3. Relays are late while that lasts.

Keeping `tryRead` out of line, so that a deoptimization would recompile less, showed no gain on a third of the hosts of one run, and was reverted.
