# False failovers in an overloaded cluster

## Problem

With 240 processes on 32 cores, about 100 primaries changed in 30 s without a fault. `medium-overload.yaml` had primary
changes too. The report could not tell a failover from a handoff, so it now counts `failovers` apart.

Three mechanisms each added load to a cluster that had too much:

1. **The damping needed failures to work.** The delay of an accusation grew by 100 ms for each false suspicion above four,
   and decayed in 4 s. A delay of 500 ms therefore took over two false suspicions a second, for ever.
2. **Slow hosts took turns.** A quarter of the hosts could lose their primaries for 15 s. When all were slow, the next quarter
   followed. Decoding the resulting cluster states was a fifth of each agent's profile.
3. **Stalled disks moved their replicas to the same disk**, at a cost of 162 snapshots in one run (`overload.md`).

## Options

| Option | Result |
| --- | --- |
| A fixed lease of 600 ms, with a 20 ms tick | 101 primary changes in 30 s (`packed-run.md`), and every real failover is slow |
| Infer the overload from late heartbeats | Not built. It confuses an isolated host with a slow one, and a new coordinator knows nothing. |
| **Each heartbeat carries the sender's longest recent pause**, and accusations must persist for four times the excess of a common pause over 20 ms | Below |

The common pause is that of the second worst host, or of the one after the worst twelfth. So one paused or dying host does not
slow its own replacement. The old score remains, for a congested network.

A slow host is now avoided only after 1.5 s, and only while at most a quarter are slow. Disks that stall together get 5 s.

## Figures

The changes went in together with those of `packed-run.md`, so their separate gains are unknown. For the delay alone,
`FailoverTest` shows a 200 ms pause that causes a failover in a healthy cluster and none after a common pause.

| Run | Before | After |
| --- | --- | --- |
| 240 packed processes at a tenth of the load, 200,000 keys, primary changes in 10 s | 108 and 90 | 0 and 0 |
| `medium-overload.yaml`, failovers in the measured phases | Not counted; 7 primary changes | 0 in seven runs; its handoffs balance the load |
| 60 VMs, failovers without a fault | Not counted | 0 in three runs |

The cost is a slower real failover under overload: a host crash on the packed machine stops writes for 0.7 to 1.6 s.

## Wrong guesses

- **The pauses of all members counted at first.** Restarted processes and those that share a core pause for 20 to 60 ms, which
  delayed the failovers of `medium-faults.yaml` by up to 84 ms. Only primaries count now.
- **A lone stalled disk got 1 s.** A fault test requires its roles to move within 500 ms, and writes do stop meanwhile. It
  is 300 ms again.
- **Refusing marks as soon as a backlog would take over a second to drain.** The p99 of fills under overload fell from 3.4 and
  6.8 s to 2.6 s, but 2 to 3.5% of the marks were refused in the seconds after a 100 ms burst, which must be absorbed. Not committed.
