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
