# Resuming a book only from a statement

**Problem.** A book granted orders until a heuristic found a fault. From `1aea36e` to `f50aa4d8`, the list of wrong answers grew from 13 to 25 rows.
Three processors and any number of sessions could book one execution, so five classes guessed whether two calls meant the same trade.
No guess could find a fill on an order that the gateway had never seen.

**Decision.** Each execution has one writer, its source, and one key. Any doubt suspends the source, and only a complete statement resumes it.
The options below were compared by counterexample; only the chosen ones were built.

## A statement is longer than an update

| Option | Result |
| --- | --- |
| One update | An update writes at most 48 KB, and an order can write about 3 KB. |
| Numbered batches, counted in the grid | Needs an encoding, and a second path for reports. The count adds nothing if the sender awaits each acknowledgement and a loss invalidates the statement. |
| **One pipelined update for each entry, then a completion** | Entries take the path of live reports, and each is safe to repeat. |

The completion returns up to 4 KB of ids of omitted orders, and each is released in its own update. With three members on three shared cores, just after
the crash of one, 10,000 orders took 0.8 s to apply and 2.1 s to release (one run). Each completion scans the partition's open orders, so releasing is quadratic;
the longest logged call took 29 ms.

Each suspension raises the source's statement id, so an older statement cannot resume it. In the first design, a stale statement was refused whole. That starves under steady
traffic, because each order with a lost fill suspends the source again. Now it still books, and only fails to resume.

## Events that write no row

The first design let a killed gateway suspend nothing, so other processes would have granted for hours. A source now has a lease of 20 s. The lease and the
partition's loss epoch share one row, which a reservation reads only if the limit row says that the book has sources. In the limit row, each renewal would be copied to every process.

For a book without sources, processor time in ns on reused rows, in three alternating runs on a busy machine:

| | `MARK` | Fill | `RESERVE` |
| --- | --- | --- | --- |
| `f50aa4d8` | 213, 183, 221 | 266, 119, 244 | 156, 73, 78 |
| Now | 112, 110, 213 | 205, 136, 138 | 125, 79, 122 |

The noise exceeds any difference. An earlier version, with the check for a book's first trade inline, took 197 to 253 ns for a fill against 130 to 144.

## What a statement can prove

- Requiring each order's executions to add up to its total would never settle a good-till-cancel order with old fills, or a foreign order with reused ids. Only a reserved order is checked.
- A statement that gives a fill another id would book it twice. So each live trade must appear in the next statement; one counter in the source's row checks that.
- A lost correction can arrive after a newer one. Amendments therefore set a quantity, and the newest wins.
- Treating legs as plain executions was not enough. A seeded venue got a sell of 1,100 granted between two legs, which fitted neither before nor after them. The book now refuses between a summary's legs. [The independent check](reconciliation-check.md) covered legs that precede their summary.

## Upgrades

Migrating totals in place had to stay right in every intermediate state, for two formats. Now such a book refuses orders, deletes its totals and adds each order again.
The same code values the orders that precede a book's limit.

`f4c13b4` kept no trace of an order that was canceled unfilled. Suspending all its books would stop plain counters too. They refuse only an amount whose answer depends on that order.

The guess that an unknown trade after the last stored one is new was wrong: a reset discards the day's last fill, and the morning's import includes it.
The trade must also follow the last write of its mark, which each import renewed. Anything else waits for an import with a cutoff.

That rule had two more holes, both found by reading: `f4c13b4` stored no time of the write, and an import that flattened an omitted position did not write its mark.
Both now wait for the cutoff. Requiring a cutoff for every upgraded book would be simpler, but no book that traded during the upgrade would then resume unaided.

A stored id such as `A->B/DESK/1` can be order `1` of session `A->B/DESK`, or order `DESK/1` of `A->B`, whose first statement released it. Refusing all such ids would block
every venue whose `ClOrdID` has a slash. The statement now looks each possible name up in the sessions that releases 0.2 and 0.3 stored, and waits for that session.

## Size

The model was expected to shrink a lot, and did not: its size is within 1% of the 5,893 lines of `f50aa4d8`, although the simpler valuation is included.
The client, the leases and the lookup of three releases' execution ids took the room of the heuristics.
