# Where a failover's time goes at the full load

## Problem

Untuned, the faults of `medium-faults.yaml` stopped some keys for 1.3 to 11 s, and 89% of the reads were local. The simulator needs 50 ms.
[Earlier work](failover-time.md) had ended with "the queue of a saturated or uncompiled successor: not solved".

## Method

The runner now lists each outage with its partition in `outages.csv`. At level `DEBUG`, members log the steps of each epoch and each pause of an agent.
A build that was not kept added, every 50 ms, each owner's queue, executed requests, forwarded reads, duty cycles and CPU time. That last line found most causes.

## The timeline of a pause

The first fault of one run on an idle 32-core machine, before the change to forwarded reads. The lease was 47 ms.

| Step | Ends after, ms |
| --- | --- |
| A backup reports the expired lease | 36 |
| The coordinator proposes | 47 |
| The voters have synced, and the first member has the state | 60 |
| The other backup has answered the fence; the old lease has ended | 79 |
| The first entry is committed, and the callers resend | 98 |
| The last caller has a result of the last partition | 199 |

Later faults of that run needed 15 to 20 ms from the proposal to the open epoch, because the code was warm. They were detected after 60 to 200 ms:
the overload after the previous fault had lengthened the lease, or delayed the accusation.

## Causes and changes

| Cause | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| Every member deoptimizes | See [deoptimization.md](deoptimization.md) | There | There |
| A change of backups dropped the queued requests | The primary discards what arrives during the 25 ms until it reopens. The caller repeats its whole window behind a queue of 160 ms. A lapse of the lease was worse: only a timeout of 211 ms, doubling, revealed it. | The primary defers a partition's messages while it awaits a lease, for up to 1 s. A caller repeats nothing if only the backups have changed. | In the simulator, 0 repeated requests instead of 46. At full size, 43,000 and 64,000 duplicates instead of 566,000, together with the other changes. |
| A cold primary executed 200 updates/s for 2 to 3 s | A duty cycle took 5 ms for its work as a backup, and gave requests 250 us: one interpreted call. At that rate the JVM compiles nothing. A warm but busy primary also gave its callers only an eighth of its time. | With a backlog, the slice lasts as long as the other work has, up to a limit | See below. In the simulator, under 180 ms instead of 668 for 200 calls. A handoff to a cold owner cost 0.5 to 0.7 s instead of 1.7 and 3.1 s, on different machines. |
| Stale reads went to the primary that had caused them | Saturated owners answered 20,000 to 78,000 forwarded reads a second, beside 40,000 to 110,000 updates. A copy counted as stopped after one gap of 11 ms. | While the copy's writer is punctual, a read waits for 8 retry timeouts | Mostly 1,000 to 12,000 a second instead of 20,000 to 78,000, in different runs. No gain in the outage showed. |
| The callers' windows queue up at the successor | 16,000 requests, or 160 to 250 ms, in bursts of one caller each | The primary scales the windows; see [overload.md](overload.md) | Not measured apart |
| The only backup is still loading | Every outage of over 1 s that remained | See [state-transfer.md](state-transfer.md) | |

### The limit of a slice

Three owners on 5 shared cores, 130,000 updates/s, two pauses of 300 ms in each run, three rounds. The longest time for which a key was unwritable:

| Limit | ms | Local reads, % |
| --- | --- | --- |
| No longer slice | 445, 228; 315, 392; 460, 626 | 93.6; 94.4; 87.3 |
| 1.5 ms | 206, 304; 181, 228; 241, 144 | 90.4; 92.4; 92.8 |
| **4 ms** | 333, 243; 156, 127; 206, 190 | 82.5; 94.2; 92.2 |

The two limits cannot be told apart. A longer slice delays the frames, so it may cost local reads; these runs are too noisy to show it.

## Results

`medium-faults.yaml` on a separate machine of 32 cores, with the tracing build, one run each. The first column ran on another machine, and other
changes of the data path and of the transfers lie between the columns, so they show no change's own gain.

| Unwritable, ms | `fb9d6500` | `df555fb2` | The same, disturbed | `bae844a6`, with both trials below | Disturbed, with one trial; with both and slices of 1.5 ms |
| --- | --- | --- | --- | --- | --- |
| Pause | 1,320 | 199 | 340 | 246 | 461; 328 |
| Kill of a backup | 4,380 | 495 | 820 | 569 | 792; 1,429 |
| Kill of the hot primary | 10,900 | 533 | 5,846 | 772 | 1,398; 2,900 |
| Isolation of its host | 10,900 | 347 | 10,175 | 722 | 4,277; 2,848 |
| Kill of its host | 5,920 | 316 | 5,229 | 864 | 648; 285 |
| Kill of the coordinator's host | 1,360 | 454 | 811 | 519 | 2,050; 894 |
| Leave | 1,310 | 665 | 388 | 653 | 497; 430 |
| Local reads, % | 89.0 | 93.7 | 87.7 | 92.2 | 85.1; 92.2 |

A disturbed run lost 51 to 175 s of CPU time to other tenants. `medium-maintenance.yaml`, with both trials and slices of 1.5 ms, had outages of 256 to 675 ms
and 96.8% local reads, against 824 to 4,910 ms and 95.0%. No run had a violation. **Every target is missed:** 100 ms, 200 ms for the coordinator, 50 ms for a leave, and 99%.

In 90 s at the full load without a fault, no primary changed, and the owners' longest pause was 19 ms.
Nor did one in 10 minutes with four owners on 5 shared cores, at 20,000 updates/s. Ten minutes at the full load were not run.

A pause of 1 s, followed by a crash of another of three hosts with 8M rows, stalls updates for 124 and 159 ms. With a second pause instead it is 142 and 147 ms,
and with an isolation as the first fault 259 and 100 ms. With 2M rows and 1 s between the faults it was 303 ms, and with five hosts 457 ms, beside other load on the cores.

### What is left, longest first

1. A second fault while the hot partition's only backup is loading: 0.9 to 5 s.
2. The first handoff to an owner that has never been a primary, 1.5 to 2.5 s after a kill or a leave: 0.5 to 1.4 s. It executes about 15,000 updates/s for its first second.
3. Too little capacity. With one or two hosts absent and four to eight JVMs restarting, the owners are saturated for seconds, at two thirds of a core each. Gaps are 200 to 900 ms.
4. A lease of 100 to 200 ms, and an accusation delay, for seconds after such an overload.
5. In `medium-maintenance.yaml`, owners stalled four times for 110 to 460 ms, 5 to 14 s after a fault, and lost their primaries. [A later entry](recovery-order.md) has the probable cause.

## Tried and removed

Neither was committed.

| Trial | Result |
| --- | --- |
| A caller's window restarts at a sixteenth after a change of the primary, and doubles every 25 ms | 246 ms for the pause, against 199 |
| A new owner that still loads reports itself as busy | It still got its first partition after 1.7 s. By reading, only congestion delays a rebalancing, and being busy stops only the relief of a saturated owner. |

## Not built

| Option | Why not |
| --- | --- |
| Execute requests before the epoch opens | It needs a new rule for repeated results. Deferring needs none, and no result could leave earlier. |
| A queue for each caller and partition | A message holds about one request, so it would tax every update. Smaller windows move the queue to the callers, which take turns. |
| Detect a crash through the host's other processes, or through ICMP | The successor must still wait for the lease, which ends when the backups report anyway. |
| A shorter lease after an overload | It would save 50 to 150 ms in the later faults, but the owners then pause for up to 120 ms, and a false failover adds to their load. The four adaptive timeouts are therefore unchanged, and not merged. |
| Load the primary's classes in advance | A first epoch loads 45 classes in about 90 ms on saturated cores, but over half of them are lambdas, which only running them links. |

## Wrong guesses

- **That the protocol's waits were the outage.** They are about 100 ms of it.
- **That a shared machine could show this.** With other work on the cores, agents ran for a third to a half of the time. Their run time, which excludes
  pauses, then advanced so slowly that a lease of 200 ms was reported after 500.
