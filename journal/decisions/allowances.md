# Allowances

**Problem.** Every order waited for an update: 2.5 ms on an idle machine, and 86 ms on 60 VMs. [Desk and firm limits](hierarchy-limits.md) add `max_staleness` to that.

**Choice.** A process holds a verified part of a book's headroom, and accepts orders from it after two proven reads (`LocalCheck`). One background thread for each checker records the orders, refills, and repeats
the parents' sums (`AllowanceAgent`). The totals are cumulative, and one report for each book is in flight, as in the Spin model of allowances.

## Where the code differs from the model, or adds to it

- **A fill does not carry the records.** In the model a live holder's fill first applies its pending records. Here fills come through three processors and from other processes. A partial fill before its record leaves a closed order,
  so a plain "insert if absent" would free the charge while the rest works. Asking callers to wait for the record would make the default unsafe. So a record merges: it subtracts the booked fills, and yields to a venue's report or a later close.
  Until then the fill counts twice, which is safe. The model has that order of events only for whole fills; the partial case is tested, not model-checked.
- **A close has the book's counter.** An independent model-run review found that a close of an unknown id also swallowed the record of an order that was accepted *later* under that id, as by a retry. A record now has the counter that its check read, and only a later close counts.
- **An allowance needs a listed book.** Only a hierarchy has the firm's halt after a loss, and only a listed book rejects callers that do not verify.
- **Only a holder whose acknowledged updates are missing is `LOST`.** Treating every accepted loss so would leave thousands of allowances to an operator. The others are revoked, and their holders end them.
- **The owner's reply is valid for 5 s.** Source leases, the loss epoch and the partition's clock, which a mark's age needs, are in no copied row. An idle allowance costs one update in 2 s.
- **The size is 1/16 of the headroom,** for a parent divided by its books. Otherwise idle holders keep the last headroom, and refills fail their verification in turns. With 8 holders, over 94% of a book's or the firm's limit was used (`TryReserveTest`); no other divisor was tried.

## Measurements

Three members and a client on three cores, of a machine with a load average above 40. Only the ratios mean much.

| Step | Result |
| --- | --- |
| The blocking check with a sum of 200 books, beside one plain update | p50 6.0 and 4.4 ms |
| `tryReserve` at 5,000 orders/s over 50 books, each call after a sleep, with 11 rows | p50 4.2 to 4.5 us, p99 39 to 59 us; 89 to 99% accepted locally in the four rounds after the first |
| In bursts of 20, with 11 rows (three runs) | p50 1.48 to 1.58 us |
| The same with 6 rows: halts are read only when a version in the hierarchy's head changes, and terms and position limits only if they can exist | p50 1.09 to 1.19 us; p99 14 to 27 us |

The target is a p99 of 5 us with 99% local. It is not shown: the cores were saturated, and stale copies alone refused 1 to 3%.

## Under the runner's order load

The first runs of [the order load](order-load.md) collapsed. At full size, `medium-orders.yaml` decided 6.6% of its orders locally, and three quarters of its updates failed; the virtual threads of the fallbacks took 6 cores.

| Cause | Change |
| --- | --- |
| A hot book's share of the firm was that of an idle one: about 45 orders, or 45 ms. | An allowance grows to 0.6 s of its demand, up to 1/8 of the book's headroom and 1/32 of a parent's. |
| Each refill asked for an early sum of the firm, and waiting orders summed it back to back. | A refill starts at 3/4, and asks only below 1/2. Sums start 10 us per book apart. |
| A periodic sum waited at each stale book in turn, so it could outlast its 2 s, which sent every order to the owners. | It skips stale partitions, and comes back. |
| A copy that was stale for 1 ms sent its orders to the owners, which made it staler. | The blocking form waits up to 10 ms first. The runner bounds its fallbacks at 64 instead of 4,096. |
| Random order prices gave the hottest position, by estimate, 700 price levels, and each mark revalues them all. | The runner prices orders on ten ticks. That changes the workload: the cost for each level remains. |
| The agent ran on a virtual thread, and took every allowance's monitor twice per millisecond. | It has a platform thread, and visits only the allowances that a lock-free stack names. |

The changes were not measured one by one. These runs had three processes on three shared, saturated cores, with 2,000 books and 5,000 updates/s:

| After | Orders/s | Local reads | Local orders | Order p50 | Updates/s acknowledged |
| --- | --- | --- | --- | --- | --- |
| The first version | 8,250 | 58% | 2.5% | infinite | 445 |
| Sizing by demand, and the platform thread | 5,300 | 71% | 24% | 3.6 s | 2,172 |
| The sums, the wait and the ticks | 5,000 | 82% | 77% | 7.2 us | 4,995 |
| The stack, at half of the reads | 4,000 | 95% | 93% | 6.6 us | 5,002 |

The local share of orders now follows that of reads. The grid's other threads, mainly this agent, still took 0.19 cores in each process, and the sums were the largest part of its profile. [The next steps](order-cost.md) halved that.
With 8 holders, at least 870 of 900 of a book's or the firm's limit is used.

## Wrong guesses

- Row holders for each allowance, under its monitor, looked safe. The row's guard rightly refused them: the agent set a key that a caller's thread had set and not used. They are per thread now, which also keeps them in its cache.
- The first mutant of the allowance's sum hid the limit rows too, so nothing was granted and the oracle passed for 20 seeds. It now hides only the exposures.
- With orders of up to 25 and allowances of about 30, one simulation accepted only 40 orders locally. With orders of up to 10, each of 16 seeds accepted 101 to 317.
