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

### Where `tryReserve` lost its time

One thread made bursts of 200 orders in 1,000 instruments of one book, with 60,000 open orders and ids of 13 characters, beside three members in one JVM on three cores. Each call was timed; these are medians in ns.
Runs of one build differ by up to 170 ns.

| Build | Median |
| --- | --- |
| Release 0.4 | 1,052; 1,092; 1,031 |
| Before the check of a lagging source | 1,703; 1,723; 1,703; 1,832; 1,692; 1,753 |
| With it | 1,793; 1,753; 1,832; 1,723; 1,753; 1,733; 1,583 |
| Without the read of the open order | 1,322 |
| With that read, but of a constant key | 1,332 |
| Without the recent ids | 1,603 |
| Without the checks of the quantity and the loss epoch | 1,772 |
| Without all three | 1,072 |
| With 1,000 open orders; release 0.4 | 1,493; 991 |

So the whole loss is the detection of duplicate ids ([O36](../bugs/bug-o36-duplicate-id-through-allowance.md)): about 460 ns for the lookup of a new key in the open orders, half of which grows with their table, and 190 ns for the recent ids.
Four attempts gained nothing beyond the noise, and were discarded:

| Attempt | Median |
| --- | --- |
| An ASCII path before the key's UTF-8 encoder | 1,783 |
| Both generations of recent ids in one cache line | 1,732 |
| The same, at a quarter of the load | 1,842 |
| The headroom reads each field once | 1,692; 1,693; 1,692 |

Only dropping the lookup would win the time back, and an allowance would then accept the id of another process's open order again.
