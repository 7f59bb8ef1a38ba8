# Leads after the work on speed

Independent, model-run testing and measurement left these. Those from runs are not traced.

## From reading the code

All three were real, and are fixed.

| Lead | Bug |
| --- | --- |
| After `set-retention`, running members kept their windows of execution ids. | [520](bug-520-retention-change-doubles-trade.md), which also booked trades twice |
| A member that copies no positions skipped the join's count of positions without a mark. | [590](bug-590-order-before-upgrade-count.md) |
| `PendingCopies` compared 128 drop copies with every source in one update. | [591](bug-591-copies-exceed-row-limit.md) |

Not tried on real processes: the fix of O28.

## From runs

| Observation | Evidence |
| --- | --- |
| The hottest owner of `medium-maintenance.yaml` probably has a little less capacity than in release 0.4. | Three alternating runs without faults on 32 vCPUs. The busiest agent was saturated in both. Release 0.4 had 174,000, 101,000 and 87,000 `NOT_APPLIED`, and `816c0726` had 508,000, 468,000 and 233,000; its owners took 4% more CPU time. That agent spent 42 to 45% of about 120 samples as a backup. |
| `full-maintenance.yaml` on 60 hosts of 4 cores is no better than after [the fix of overload](../decisions/sustained-overload.md). | One run of `e26ac714`, on other machines: 93.7% of the fills and 86.6% of the marks were acknowledged, and a leave stopped a key for 13.7 s. The role of the hottest partition circled among its three saturated replicas. [Later runs](../decisions/faults-at-full-size.md) traced the outage to starved callers. |
| Cold JVMs still refuse marks at an opening. | `medium-open.yaml` at `c3f2b291`, three runs: 18, 42 and 29% of the marks were acknowledged in the first 3 s, while compilers took 20 to 22 cores. Refusals ended after 9 s. |
| A blocking update took 3 ms in the peer comparison, against 0.27 ms earlier. | Release 0.4 took as long in the same runs, which had shortened steps. The highest rates were 1.12, 1.49 and 1.69M/s for it, and 1.43, 1.57 and 1.66M/s for `f56ca1df`. |
| A restart beside a link of 1 Mbit/s takes 3.3 s in the simulator, instead of 0.08. | The change lies between `37e987d7` and `90acb042`. |
