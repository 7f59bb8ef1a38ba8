# A book must not depend on the order of arrival

## The problem

Three rounds of testing each found dozens of wrong answers where live reports, statements and position files meet. Each fix had been one more case.
Bugs 214, 220 to 227 and 270 to 275 had three causes:

1. A trade stored only its newest quantity, so its quantity at a cutoff depended on which amendment came first.
2. "A lower `CumQty`" stood for "older". Busts and reused ids both break that.
3. A statement booked its entries before it was known to be complete.

## The rules

| Rule | Where |
| --- | --- |
| A trade is a list of versions in the venue's order. Any change of that list books the difference of the two sequences of changes, each at its own time. | `TradeVersions` |
| An order's totals come from the live reports, which are in order, or from a list of orders. Executions only add to its booked quantity. | `StatementOrders`, `ReportedOrders` |
| A report that is not applied equals the stored state or is provably older. Otherwise it suspends the source. | `ReportedOrders.isSuperseded`, `applyDuplicate` |
| A statement whose two lists may disagree on anything that raises a reservation is stale. It still books, so the next one passes. | `StatementEntries.mayPrecedeAmendment`, `StatementOrders.invalidateStatement` |
| A statement's executions are checked in rejected updates, and counted, before any is booked. | `StatementEntries`, `StatementCoverage` |
| A fill lies between its order's grant and its booking. | `TradeTimes` |

## Options that were rejected

| Option | Why not |
| --- | --- |
| Let a trailing duplicate set the order's totals | The book is wrong from its resumption until that report arrives. A trailing fill under old terms also lowers a replacement that the statement has confirmed. |
| Reserve the larger of the listed order and the order plus the busted quantity | Nothing lowers it again if the bust preceded the list. A second statement is exact. |
| Order the listed orders by their `TransactTime` | A status reply may come from another clock, up to 60 s ahead, so real reports would count as older. |
| Let any delayed status during a statement invalidate it | Pending reports of other traders could keep a book suspended. Such a status is provisional instead: the entry replaces it. |
| Scan the stored trades for every statement | A scan visits the whole partition. The counter of due trades serves a gateway; only a file, and the statement after it, scan. |
| Halt whenever an older correction precedes the cutoff | It needs an operator after an ordinary overnight correction. |

## The check

`ArrivalOrderTest` runs a venue's ledger against the real processors. A run chooses which events are lost, where the two lists and the application fall, whether a file replaces the statement,
and whether a second statement overtakes the remaining reports. It enumerates every such choice for 14 histories, and samples 3,000 random histories of up to ten events, in which live reports also fall between a statement's updates.
That takes about 6 s. On release 0.4 all 14 histories fail, among them those of 220 to 225, and so does seed 0.

The first version of the rules passed every existing test and failed this check in six ways. Later versions failed 116, 63, 30, 5 and then 0 of 200,000 seeds. What it found, beyond the reported bugs:

| Find | Change |
| --- | --- |
| A trailing fill of a trade that the statement had busted lowered the order. | An entry carries the time of its order's newest amendment. |
| A live state that was older than the statement's bust was kept as current. | That statement is stale. |
| An acknowledgement that lost fills had overtaken kept an ended order reserved. | It is provisional. |
| A file released a new order whose acknowledgement had been ignored before the file was applied. | 224's rule also holds while no statement has begun. |
| A statement applies trades before amendments. The order passed through "filled", which dropped its pending replacement. | Executions do not change totals. |
| After a statement's amendment, a trailing cancellation left the order unreconciled for good. | The order no longer proves a missing fill. |
| A lost acknowledgement let another order with the same ids and quantity pass for it. | The exemption ends at a suspension. |
| The check of one correction, without the statement's earlier ones, saw it move, and every statement was stale. | Only unknown amendments count. |
| A condition for "newer than the file" read the replacement that the same statement cleared, so a listed order was released. | It no longer changes during a statement. |

## What the check missed

It derives an order's id from its first client id, whereas the gateway keeps an index. The first version let an entry replace any provisional order. With the real gateway, the entry of an ended order
was matched with a new order that had its ids, and replaced it: 3 of 544 comparisons with the venue's ledger differed. Now only a row that was open before the statement is provisional.
The gateway's own rules are still covered only by its tests and by loads on real processes.

Its venue also has one id for each amendment, a clock within seconds of the cluster's, and legs that a list never separates. Bugs 330, 392, 394, 397, 398 and 401 lay outside that model.

## Cost

An order's row grows by 34 bytes, and a trade's by three flags and an empty list. A statement takes two updates for each entry; its duration was not measured.

`GatewayBenchmark` ran alternately on release 0.4 and on 296ba626, which has the round's other changes too, on four cores of a busy machine. These are thousands of live reports per second, in rounds 3 to 5 of each run:

| Run | 0.4 | 296ba626 |
| --- | --- | --- |
| 1 | 37, 45, 34 | 36, 46, 35 |
| 2 | 36, 54, 45 | 38, 41, 35 |
| 3 | 36, 44, 38 | 33, 46, 49 |

The difference is within the noise.
