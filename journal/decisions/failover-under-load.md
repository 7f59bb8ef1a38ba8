# Where a failover's time goes at the full load

## Problem

Untuned, the faults of `medium-faults.yaml` stopped some keys for 1.3 to 11 s, and 89% of the reads were local. The simulator needs 50 ms.
[Earlier work](failover-time.md) had ended with "the queue of a saturated or uncompiled successor: not solved".

## Method

The runner now lists each outage with its partition in `outages.csv`. At level `DEBUG`, members log the steps of each epoch and each pause of an agent.
A build that was not kept added, every 50 ms, each owner's queue, executed requests, forwarded reads, duty cycles and CPU time. That last line found most causes.

## The timeline of a pause

The first fault of one run on an idle 32-core machine, after the changes below except the last. The lease was 47 ms.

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
| A cold primary executed 200 updates/s for 2 to 3 s | A duty cycle took 5 ms for its work as a backup, and gave requests 250 us: one interpreted call. At that rate the JVM compiles nothing. A warm but busy primary also gave its callers only an eighth of its time. | With a backlog, the slice lasts as long as the other work has, up to a limit | In the simulator, under 180 ms instead of 668 for 200 calls. A handoff to a cold owner cost 0.5 to 0.7 s instead of 1.7 and 3.1 s, on different machines. |
| Stale reads went to the primary that had caused them | Saturated owners answered 20,000 to 78,000 forwarded reads a second, beside 40,000 to 110,000 updates. A copy counted as stopped after one gap of 11 ms. | While the copy's writer is punctual, a read waits for 8 retry timeouts | FORWARD_GAIN |
| The callers' windows queue up at the successor | 16,000 requests, or 160 to 250 ms, in bursts of one caller each | The primary scales the windows; see [overload.md](overload.md) | Not measured apart |
| The only backup is still loading | Every outage of over 1 s that remained | See [state-transfer.md](state-transfer.md) | |

RESULTS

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
