# Valuing a silent allowance

**Problem.** An allowance covers the orders that its holder has accepted but not recorded. It counted as a fixed amount, so a tick raised the true worst case and not the book's
([bug 207](../bugs/bug-207-tick-misses-unrecorded-orders.md)). The owner knows neither those orders' instruments nor their marks.

| Option | Result |
| --- | --- |
| Refuse orders once a mark has risen and the holder has been silent for 5 s | Wrong for those 5 s, and one crash stops the book until an operator's release. Not built. |
| One index for each book, the product of all rises | Needs no state for an instrument, but noise compounds: 30,000 rises of one basis point make a factor of 20. Not built. |
| Measure each rise from the last report's execution | Wrong. An order that is accepted while the report is in transit, or from a lagging copy, has an older mark. Spin shows it in 3 steps. |
| A rise for each allowance | A tick would have to visit the allowances, and a processor cannot list them cheaply. Not built. |
| The lowest mark in `Position` | 24 more bytes in each of 2 million copied rows, and in every tick's broadcast. Not built. |
| **Epochs, with each instrument's lows in a replicas-only row** | Chosen. |

A holder reads the book's epoch from its copy, and reports it once its earlier orders are recorded. When all allowances have, the next epoch starts. So every unrecorded order is from the last two epochs,
and the book keeps the largest rise within those. A silent holder stops the epochs, and the rise is then the largest since its last report. No rule needs a timeout.

Only a rise writes: between two rises a value only falls, so the value before the second is the lowest since the first. A book without allowances writes nothing, and one without rises starts no epoch.

The rise applies to all of the book's allowances. A live holder divides its share of the headroom by it; otherwise a doubled mark would double what it takes from the other callers.

## Model

`mark_rise` in [silent-allowances.patch](../models/silent-allowances.patch) has two holders, a lagging copy and delayed reports. It was written after the code.

| Rule | Result |
| --- | --- |
| As built | No violation in 51,038 states |
| Without the previous epoch's low | An undervalued order in 6 steps |
| A holder reports an epoch before its records | The same in 7 steps |

## Cost

Medians in ns, of three alternating runs with release 0.4: three members in one JVM, on four cores of a heavily loaded machine, with 1,000 instruments and random ticks. A processor's time is that of its function.
The figures include the fixes of bugs 203, 209, O36 and O38, which were not timed apart.

| Call | Release 0.4 | Now |
| --- | --- | --- |
| `MARK`, without an allowance | 351, 371, 380 | 401, 460, 411 |
| `MARK`, with an allowance | 361, 341, 371 | 511, 491, 521 |
| `RESERVE_ORDER` | 4,427, 4,457, 4,347 | 5,318, 5,138, 5,238 |
| `tryReserve`, with up to 60,000 open orders | 951, 971, 961 | 1,622, 1,672, 1,663 |
