# What an order costs, and why 60,000 a second do not fit beside the main load

**Problem.** `medium-orders.yaml` should decide over 99% of its orders locally, at a p99 of 5 us. It decided 61 to 93%, most marks were refused, and the allowance threads took 2.4 to 4 of 32 vCPUs.
**Both targets are still missed.**

## Where the time went

The agent polled. Each millisecond it visited every allowance with a report in flight or a refill that awaited a sum, and took its monitor. It read each book twice, for its desk and for the firm.
Each reply woke a callback thread. An allowance below half of its size asked for an early sum of the firm, even with ten orders left and one order a second.

An accepted order takes two updates. By the code, its record writes 10 rows: the decision and its counter, the reservation, its state, the instrument's totals and price levels,
the allowance, and the book's limit, exposure and controls. Its close writes 7, and a fill a few more. Eight of these 17 writes go to every host's copy. A mark writes 2.
So 60,000 orders/s write as many rows as 500,000 marks/s, on top of 280,000 updates. Processors are only a fifth of an owner's profile; the rest is flat, and follows the rows: appending, applying at
two backups, and promoting.

## Steps

The machine was shared and noisy. Old and new alternated, and every run is listed.

| Step | Measure | Before | After |
| --- | --- | --- | --- |
| The agent visits an allowance after an event, polls an `UpdateSession`, and sleeps 5 ms unless an allowance is low or a caller waits. One batch sum serves the firm and its desks. Low also means less than 150 ms of demand. | Cores of the grid's other threads; three processes, 2,000 allowances, 4,000 orders/s. Two runs; a full-size run disturbed both new ones. | 0.41, 0.46 | 0.25, 0.23 |
| A fill or a tick that keeps the mark revalues no order. | CPU of three agents for a fill of a position with 2,000 price levels, us | 48, 39, 41 | 14, 16, 17 |
| `tryReserve` reads the book and the firm's head in one batch, writes its entry before that read, and restarts an empty ring at its first entry. | p50 in bursts of three calls after a sleep, 333 allowances, us | 3.9, 4.1, 4.2; 4.0, 4.2, 4.1 | 3.8, 3.5, 3.8; 3.4, 3.7, 3.8 |
| The agent's own thread creates its rows, which otherwise take the slower path of shared objects. Measured in the same runs. | Cores of one agent | 0.043, 0.043, 0.048; 0.045, 0.045, 0.041 | 0.033, 0.030, 0.034; 0.030, 0.033, 0.035 |

The last two rows have two series, because other load may have disturbed the first. The parts of the first step were not measured apart. Its cost is that a record may wait 5 ms instead of 1. With 400 price levels, the second step was lost in the noise.

All of them together, on a quiet machine of 32 vCPUs, untuned, in the scenario's phase without faults:

| | CPU wait, s | Local orders, % | Order p50, us | Local reads, % | Updates/s, thousands of 280 | Other grid threads, cores | All cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 51, 3, 3 | 58, 73, 80 | 10.4, 6.2, 5.9 | 88.8, 95.9, 95.8 | 40, 85, 142 | 4.2, 4.2, 4.1 | 28.4, 28.6, 29.0 |
| After | 24, 2, 1 | 73, 78, 86 | 6.9, 6.2, 5.1 | 96.6, 95.9, 97.9 | 73, 155, 199 | 2.1, 2.0, 1.7 | 27.3, 29.0, 27.7 |

The first run before had [violations that the runner caused](../bugs/bug-runner-lists-book-during-load.md).

## What limits it now

**The local share: the owners' agents.** In the best run each of the six was saturated in at least 59 of 60 windows, executed 48,000 updates/s of the 67,000 offered, and got 0.78 of a core. That is 16 us for an update, so it would need more
than a whole core. Records then wait behind other updates. Of that run's 127,000 fallbacks, 65,000 found the allowance used up or its ring full, 28,000 found its state invalid, as after an expired reply or sum, and 33,000 a stale copy.
At 4,000 orders/s in three processes, 97 to 99.5% were local, which followed the share of local reads.

**The p99: cold caches.** `tryReserve` touches six rows and about a dozen objects, and a gateway calls it 2,500 times a second. In one JVM:

| Caller | p50, us | p99, us |
| --- | --- | --- |
| Sleeps 1 ms, and then makes three calls | 4.2, 4.4 | 41, 46 |
| Spins instead | 3.3, 3.3 | 8.9, 14.8 |
| A loop of arithmetic beside those calls, in the sleeping and then the spinning thread | 1.9, 1.9; 1.8, 1.8 | 4.1, 14.4; 2.3, 2.6 |

Four fifths of the calls above 20 us were the first after a sleep, and the thread had two page faults in 12,000 calls. I infer misses of the caches and the TLB; the machine has no counters to confirm it.
At full size, the locally accepted orders had a p50 of 4.5 to 4.75 us, a p90 of 12 and a p99 of at least 50.

## Tried and rejected

| Option | Result |
| --- | --- |
| Value both sides of the price levels in one pass without branches | A mark with 2,000 levels took 33, 41 and 35 us, against 43, 39 and 35. Reading the 63 chunk rows costs more than the arithmetic. Removed. |
| Start early sums 50 us per book apart, instead of 10 | The agent took 0.042, 0.043 and 0.033 cores, against 0.035, 0.039 and 0.041, in disturbed runs of a load that may have asked for few. Not kept. |
| Hold a record until its order has probably ended, so that no reservation is written | Not built. It would save about half of the rows, but only for orders that are shorter than the delay, which would be fitted to the scenario's 200 ms. A crash would also lose more decision records. |
| Keep an instrument's only price level in its totals | Not built. By estimate it saves 2 of 17 writes for half of the orders. |
| One sum for each host | Not built. The sums are about 0.4 cores, and the public API has no memory that processes share. |

**Wrong guess:** that the hottest position's price levels saturated one owner. Few marks exceed the orders' ten prices, so it has few levels, and all six owners were saturated.

## The last headroom

With eight holders that compete, five runs of `TryReserveTest.eightHoldersUseLastHeadroom` used 891 to 898 of a book's limit of 900, and 891 to 898 of the firm's: at least 99%. The holders share three members in one JVM, and retry a refusal until 880 are used.
