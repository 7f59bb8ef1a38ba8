# One rule for the primaries

## Problem

On 60 virtual machines of 4 cores, release 0.4 changed 37 primaries in 30 s without a fault. Each change makes every host's reads of that partition stale for a moment,
and costs each of the 240 processes two cluster states. On one machine, a saturated owner got no relief beside idle ones ([246](../bugs/bug-246-backoff-blocks-relief.md)).

| Cause | Evidence |
| --- | --- |
| The signal was not load. A tick that was half a tick late counted as saturation. | 2,699 saturated windows in 30 s, of 7,200, while the owners used 0.15 cores. Only about 2.5% of their ticks left a request waiting. |
| Every move was undone, because the target named the primary. | The log alternates "saturated" and "being rebalanced" for the same partitions, about 10 s apart. A failover was undone after 0.5 s. |
| A past saturation forbade present relief. | 246 |
| Five classes chose primaries, each by its own criteria. | The failover ignored saturation. |

## Decision

Targets now only say where the replicas are. `PrimaryPolicy` alone chooses among them. [The manual](../../docs/internals/cluster.md#placement) has the rule.

- **Only harm is measured.** Saturation is a request that waits. A stall is time in which frames are older than the longest release delay. Fewer roles cure the first, and only another host the second.
- **No move is undone by a timer.** A role returns to its home only if that lowers the peak load, and only after a time without incident. An idle owner wastes 1/n of the cluster, and a move disturbs
  all n hosts, so that time grows with the square of n: 6 s at 6 hosts, 6 minutes at 60.
- **A relieved owner remembers the load that saturated it,** instead of a backoff. Nothing that happened to it keeps it from taking load below that.
- **Lasting is a sum, not a duration.** A host's excess stall time accumulates and drains. A threshold that had to hold for 3 s was met by the tail of an average after one burst.

`PrimaryShifter`, its shifts, backoffs and returns, `PrimaryLoads`, and the choices in `PlacementTracker`, `MigrationPlanner` and `FailoverPlanner` are gone.
The backoff of a slow host's verdict stays, because a narrow link looks healthy without its primaries.

## Steps, and what each changed

The runs are `full-day.yaml` on 60 virtual machines of 4 cores, one run each, on different sets whose steal time differed widely. Other changes went in meanwhile, so only the reasons in the logs are comparable.

| Step | Result |
| --- | --- |
| Before | 37, 52 and 24 primary changes in the steady 30 s of three runs |
| Saturation counts only waiting requests; no returns | About 20 changes in two minutes on a very noisy set. Most were now "its disk delays saves", by 150 to 190 ms. |
| Stalls are the frames' ages, not the links' heartbeats | 2 and 5 changes in the steady 30 s of two runs. The link meter counts 20 ms of a stall at most, and its 18 ms were below the new round of 19 ms. |
| The same, with 16 busy loops on five hosts | Their roles had left within about 10 s, and none returned under that load. But 18 hosts of that set were slow, the steady phase had about 20 changes in the log and 40 by the runner, and healthy hosts had 97.4% local reads. |
| A delay that ends by itself raises its threshold | Replayed, the 14 slow saves of one run move 1 primary. |
| A new coordinator finds the homes by the replicas | An election had moved 7 roles in 4 s. |
| A starved host's members get 3 s ([451](../bugs/bug-451-starved-members-flap.md)) | Not measured by itself |

The last three steps had not run on 60 machines when this was written.

`NoisyClusterTest` replays the measured steal time of the first run. Its conversion to stalls is a model, fitted to the hosts' stale reads: none up to 25%, and 60% at 45%. It moves 20 primaries in the 48 s of the start,
and 5 in the next 128 s. **That is above the goal of 2 a minute.** Each left a host that had lost at least 30% of its time for 6 s or more, which no rule can tell from a starved one within seconds.

On real processes, with five hosts on 4 shared cores, one was stopped for 35 ms of every 60. It was named after 2.4 s, had no role after 5.4 s, and got none in the next 12 s.

## Options and wrong guesses

| Option | Result |
| --- | --- |
| A score for each pair of a partition and a backup | Built first. Each step of a chain of returns waited for its own score, and a new owner waited although nothing spoke against it. The history is now per owner. |
| Returns after 1 s for each host | 24 changes in the replay, against 16 with the square, under an earlier conversion |
| A tolerated stall share of 10% at 60 hosts | 16 changes in that replay, against 25 with 4%. Rejected: five hosts just below 10% would make 0.8% of all reads stale. |
| Move an idle partition off a saturated owner whenever a backup is light | About 30 useless moves in the script of 246. It now moves only away from a partition that saturates the owner alone. |
| Keep asking the backups' load levels whether the other hosts have room | Failed on real processes: with a tick of 0.25 ms, idle hosts were "congested" by their timers, and a host that stalled for 40% of the time kept its roles. Now only waiting requests count, and gaps above 4 ms for congestion. |
| Derive a partition's home from its primary | That is what made an election move roles and replicas. |
| Balance by update rate without saturation | Not built. It would move primaries on a quiet machine, for a gain that [was never measured](placement.md#balancing-by-load). |

## What is left

- **`medium-maintenance.yaml` misses its goal** of no refused mark from 2 s after the last fault. In three runs on 32 cores, 86.3, 99.7 and 81.2% of the marks were acknowledged in the last 10 s, with 0, 0 and 4 primary changes.
  Two of them refused marks before the first fault too. That is not traced. Callers may refuse marks while the primary's queue still empties in most ticks, or no backup may have counted as light.
  The runs preceded the change to congestion above.
- A role moves only among its three replicas. If all three are saturated or starved, it stays.
- If a load fits nowhere, the remembered capacities grow until a move is tried again: about 4 moves a minute in the model.
- An election loses the scores, the capacities and the learned spikes. The verdicts stay.
- A starved host's socket overflows, which counts as packet loss, so its replicas move too.
- The opening from a tenth to the full load still moves about 7 primaries from owners with cold code or little CPU time.
- The coordinator plans four times a second while any host reports stalls, and allocates about 2 KB for each partition then. Heartbeats and their replies still allocate.
