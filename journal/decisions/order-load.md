# The order load of the scenario runner

**Problem.** Allowances had a simulation with one instrument at one price, and no load on real processes. Their targets, over 99% local at a p99 of 5 us, could not be measured, and no run checked them beside the main job.

## Which books orders trade

| Option | Verdict |
| --- | --- |
| Separate books, without marks | The history checker stays as it is, and the oracle is exact. But no mark would ever meet an open order, which proved to be the expensive case. Rejected. |
| The scenario's books, with the checker's mode for missing callers | Every gap in a counter would excuse any value, and orders make gaps all the time. Rejected. |
| The scenario's books, with the orders' fills in the history | Chosen. Only allowances, closes and halts take counters unseen, and they change no position or exposure, so those are still replayed exactly. The count of missing counters is given up. |

The oracle uses a mapped file for each start of a process as the venue, and the exposures that marks and fills have returned. A sum may be 2 s old and reads its books at different times,
so each book counts with its most favorable exposure of that window. The check is therefore sharp only where orders dominate, as in `small-orders.yaml`.

| Mutant, on `small-orders.yaml` | Result |
| --- | --- |
| None | 6,158 accepted orders, no violation |
| No sums of parents | 291 `limit_exceeded`; the first was 0.1% above the firm's limit |
| `tryReserve` ignores the firm's halt | 54 `limit_exceeded` |
| A refused order is not released | `capacity_leaked` in all 40 books |
