# One rule for slow hosts

## Problem

A host with 30% loss or a narrow link stopped the healthy hosts' updates for seconds. A distant one kept its primaries, and `status` exited with 0.
The outage was the detection time, because each cause had its own slow rule:

| Cause | Former rule | Why it was slow or blind |
| --- | --- | --- |
| Loss, narrow link | `LinkProbe`: five lost probes of 20 KB, then 750 ms | About 2 s. It needed two thirds of the probes to fail ([N154](../bugs/bug-new-moderate-loss-keeps-roles.md)). |
| Delay | The same probe, with a timeout of 180 ms | 50 ms passed it. |
| Starved CPU | `SlowHosts` | Only in a two-hop layout |
| Slow disk | Late saves, in `FailureDetector` | It kept the vote, and a second late host disabled it. |

Each rule saw only a flag. To tell one bad host from a bad cluster, it had to wait until the other hosts' flags might have arrived.

## Decision

Members report values, and `HostHealth` applies one rule to all: a host is slow if its value is high, and three times the median of the others.
Under a common cause the values rise together, so 60 ms of confirmation suffice. [The manual](../../docs/internals/cluster.md#slow-hosts) has the thresholds.

- **The links are measured passively**, on at least 250 packets a second. Each head returns the receiver's figures, so either end knows both directions.
  A member reports the lower median over the other hosts, which one bad peer does not raise.
- **A pause must not look like a bad link.** The delay is the minimum of 30 ms, and excludes the wait in the socket. Consecutive losses count once.
- **The reaction has two steps.** Primaries and the vote move at once, which copies nothing. Replicas move only for a loss or a long delay that lasts
  750 ms more. A merely distant host stays a backup.
- **The verdicts are in the cluster state**, so that they outlast the coordinator, and `status` needs no answer over the bad link.

## Options and wrong guesses

| Option | Result |
| --- | --- |
| Judge a primary by its commits | Not built. A host without primaries gives no evidence, so its roles would always return. |
| Probe every 25 ms | Not built. At 20 KB that is 6 Mbit/s, and still six times fewer samples than one link's heartbeats. |
| No probe at all | Not built. An idle link has no long packets, so a wrong MTU would go unnoticed. One padded heartbeat every 50 ms remains. |
| Report five lost long packets as 100% | Failed: with a wrong MTU on all links, the first host to jump from 16% was an outlier. |
| Report a disk's lag behind the backups | Failed at a threshold of 150 ms: equal syncs of 200 ms are out of phase, and the backups reported nothing. All replicas now report their wait. |
| Hold the longest wait for 1 s, then restart | Failed: the values of equal disks fell to 0 in turn. It is now the maximum of two windows. |
| A coordinator with a bad link fails over first, then resigns | 564 to 661 ms in four simulated seeds at 4 Mbit/s |
| It resigns first | 442 to 533 ms |
| **And plans every 5 ms during a confirmation** | 423 to 472 ms; 309 to 349 ms for any other host |

## Figures

Five hosts of one process on three shared cores of a busy machine, at 4,000 updates/s with `process_crash`. These runs are tuned:
only the first compiler tier ran, because the second saturated the cores, and 10,000 updates/s then failed before any fault.
Each cell lists the longest time for which a key was unwritable on the healthy hosts, in ms, for each run.

| Fault, for 4 s | Before | After |
| --- | --- | --- |
| 30% loss | 1,132, 721 | 267, 666, 789, 215 |
| 4 Mbit/s | 4,381, 4,155 | 473, 429, 451, 469 |
| 50 ms of delay | 134, 233 | 294, 146, 143, 144 |
| The coordinator's syncs take 400 ms | 352, 389 | 469, 959, 230, 247 |
| A kill beside one busy thread | 1,190 | 357 |

The target of 500 ms is thus missed in some runs. In the two worst for loss, the verdict came 370 and 600 ms after the fault;
the cause was not traced. In the worst for the disk, a second, healthy owner failed over meanwhile ([N40](../bugs/bug-new-failovers-on-busy-cores.md)).
The kill has one run each, and nothing here aimed at it. No update failed after the change, and no run had a violation.

The first run of the new code still had the former disk rule, and a coordinator that resigned last. Of 150 seeds with `--faults SLOW_HOST`, five had an update above 500 ms.
Three narrow links took up to 553 ms. One host with duty cycles of 54 ms took 623 ms. One narrow link with `required_backups=0` took 1.4 s,
presumably because its successor needs the slow primary's log. The simulation bounds the latency at 500 ms, and not without a required backup.

## Mechanisms removed

`LinkProbe`, `SlowHosts`, two rules of `FailureDetector` and the probation of late saves are gone. So are `LoadMonitor` and `LoadBalancer`, which moved
replicas above a fixed 150,000 updates/s, [with no measured gain](placement.md#balancing-by-load). `PrimaryShifter` isolates a hot partition too, at any rate and without
copies. It now moves nothing unless half of the owners are lightly loaded, which replaces its [bound on a successor's share](saturation.md#bounding-a-successors-share).

## Stalls on saturated cores

Runs on a saturated machine took the primaries from healthy hosts. [The stall rule now requires spare capacity elsewhere](starvation.md#the-stall-verdict).

## The bound beside a narrow link

Of 700 seeds with `--faults SLOW_HOST`, three had an update above 500 ms (561, 674 and 700), all with a link that is narrow in both directions. The traces show two waits.
The verdict came 350 to 540 ms after the fault, since a host reports its own links, through their full queue. The proposed epochs of the slow host's partitions then stayed
inactive for at least 165 to 200 ms, presumably for its lease, which late renewals lengthen. A report by the other end of each link would shorten the first wait; I did not build it.
`SlowHostTest.linkThatIsNarrowInBothDirectionsDelaysOthersByUnderHalfASecond` is expected to fail.

The passing cases at 4 Mbit/s take 330 and 433 ms. They are deterministic: the latency and the hash of all packets were identical with 2, 4 and 32 processors, and with random identity hashes.

## What is left

- Saturation is still a second signal, with `PrimaryShifter` as a second planner. On busy cores it still moves primaries while a minority of the owners is saturated.
- A host that loses its replicas changes the ring, so primaries also move between healthy hosts: about 155 changes for the four faults, against 51 and 69.
- A starved CPU is named only after 3 s, since cold code stalls too. Until then, only a lease's expiry and saturation move its primaries.
- A narrow link may look healthy once its primaries have left. They then return, and leave again, at doubling intervals.
- Nobody sends less to a congested host ([N146](../bugs/bug-new-restart-awaits-narrow-link.md)).
