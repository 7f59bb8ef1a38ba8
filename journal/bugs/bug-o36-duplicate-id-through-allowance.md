# Bug O36: an allowance accepts a repeated order id

**Found by** the manual's own list of limits.

**How it showed.** `tryReserve` accepted an id that the owner refuses as `DUPLICATE` or `ORDER_CLOSED`. If the id was that of an order which the book had not granted, the record was merged into that order,
and the new order was reserved in part or not at all.

**Cause.** The check read no order. The owner could not tell a report that had overtaken a record from an older order with its id.

**Fix.** The check reads the open order's row, and remembers the hashes of its own last 512 ids, which include all that await their record. Both are `DUPLICATE`. An order stores the book's counter at its
first write. A record whose check has read that counter or a later one belongs to another order, and is reserved in full under `ID#ALLOWANCE/NUMBER`.

The id of an older ended order is still accepted, and so is one that two processes use within the 5 ms of a record. Closed orders are on the replicas only: copying them would put 7 days of ids on every host.
Such an order is over-reserved, and passes no limit. No exact check can be smaller than the set of ids, so these were rejected by reasoning:

| Option | Result |
| --- | --- |
| A Bloom filter of the closed ids, which sends a hit to the owner | At 15,000 orders/s for five days of 8 hours, 2.6 GB on each host for 1% of false hits. Each close writes one more copied row, and each check has one more cache miss. |
| The new order takes over the closed order's id, so that its close frees it | A late close of the old order would free the new one, which turns an over-reservation into an order past a limit. |
| Revoke the allowance at the first reused id | The order has been sent by then, and a gateway opens another allowance. |

**Cost.** A holder must copy `risk.orders`. Each allowance takes 16 KiB more, and each check one more row and a hash of the id. With the fix of bug 209, a check takes 1.65 us instead of 0.96 us; see [the figures](../decisions/silent-allowances.md#cost).

**Test.** `AllowanceCheckTest.refusesIdOfUnrecordedOpenOrRecentOrder`; `AllowanceProcessorsTest.recordWithIdOfEarlierUngrantedOrderIsReservedInFull`.
