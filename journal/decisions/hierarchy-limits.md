# Gross, desk and firm limits, and halts

**Problem.** In a trial as a new user, a book with a limit of 10,000 reached 396,000 gross. Desk and firm limits written on the public API overshot 3M of headroom by 1.1 to 1.7M,
and resuming 202 halted books also cleared an unrelated halt. Books are in different partitions, and the grid has no transaction across them.

**Choice.** Reserve in the book, wait until every copy has all earlier reservations, and sum the books by local reads (`ParentVerifier`). The rules are those of the Spin models of
parent limits, gross limits and halts. No update but the book's own is on an order's path, and no tick or fill knows of a parent.

## Where the gross amount is stored

| Option | Cost for each tick | |
| --- | --- | --- |
| A row of its own, only in books with a gross limit | A third written row in every book of a firm that uses limits | Rejected |
| The sum of absolute values in the exposure row, and the orders' part in the limit row | 8 bytes, and a wider limit row | Rejected |
| One amount for positions and orders in the exposure row | 9 bytes: 25 to 34, within a cache line | Chosen |

The first two were not built. An instrument's term is max(value + increase, decrease - value). The first draft stored each term in the order totals, so an upgrade had to write a row for
each instrument with orders, which exceeds one update at about 380. Both old terms can be computed from the rows before the write, so nothing is stored.
A released book has no amount until its first gross limit or parent, whose update sums its positions once. No migration runs at a start.

The tick and fill processors alone (9 to 1, rows in a map) took at best 96 ns before and 107 ns after, in ten alternating runs each; the worst were 258 and 265 ns. Neither allocates.
The update budget could not resolve that, or the 9 bytes: three cores were saturated even at 0.4 of its load, at 24 to 28 us for each update.

## Details that the models do not have

- **No wait without a parent.** Released gateways would pay 1 ms for each order. The owner returns whether the book may be listed. If not, the reservation precedes the listing, so every sum that has the book includes it.
- **A wrong guess: no wait without a limit.** A listed book's order could then be accepted at the old version up to `max_staleness` after a new limit, and the first sum of that limit would lack it. It waits.
- **A release has a token.** After an unknown outcome the id may have been a duplicate of a working order. Closing by id would free that order. A repeated check takes the token over, so the first caller cannot release what the second accepts.
- **The hierarchy has consecutive row keys,** and is read between two reads of its version. A scan needs a copy of the table, and one blob would end at about 4,000 books.
- **An accepted loss** may include another book's reservations, which no local read reveals. The owner returns its loss epoch, and a difference from the hierarchy's halts the firm.
- **The firm's halt is also written to unlisted books.** Callers of `RESERVE_ORDER` read no firm row, so the kill switch would have missed every released program. The model's counterexample to halts in books, a book created later, still applies to those callers.
- **`BookLimit.halted` stays** the sum of a book's full halts, for released readers. `SET_HALTED` is the halt with the reason `unspecified`.

## Evidence

`FirmSimulationTest` runs the production checker in five simulated processes, through crashes, pauses, cut links and lagging copies, with halts and hierarchy changes. Its blocking code runs on real threads
that take turns with the scheduler. The oracle is the venue's record of fills and working orders. Further tests remove the sum or the halt read, and each requires the oracle to fail.

A test that removed the wait failed the oracle in its first seed, and after a change of the core in none of 20: the race depends on how far copies happen to lag. It is now scripted, with a manual clock and
a copy that lags by exactly `max_staleness` (`OrderCheckerTest.sumWaitsForCopyThatLagsByMaxStaleness`). It fails with half the wait, and without the wait after a hierarchy change.

The commands' test found that a member knows no processor before its admission, so an immediate update failed. They now wait for the admission, but not for the partitions: a kill switch is needed most during an outage.
A trial on nine members, with all three replicas of one partition crashed, found that the firm's halt stopped at that partition's scan: after 30 s it failed, had halted no unlisted book, and did not say that the firm was halted.
The partition still counted as active. Partitions are now handled concurrently and independently.
