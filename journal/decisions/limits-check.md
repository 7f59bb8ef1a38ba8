# An independent check of names, limits and imports

**Method.** Read the new code of `stategrid-risk` and the import for a way to break a promise, and try it on three member processes with the commands and a client.
Each fix's test was seen failing without the fix, except where noted.

## A cutoff before the upgrade

**Problem.** A position is its file plus the logged executions since the cutoff, and earlier releases logged none. On `f50aa4d8`, import 100 and book a `FILL` of 30; after
the upgrade, an import as of a time before that fill gave 100. The usual cutoff, 17:00, does precede a nightly upgrade.

| Option | Verdict |
| --- | --- |
| Date the old fills | Not possible. An id row has no time, a position's write time is its tick's, and the expiry marks have a resolution of 1/16 of the retention, 10 hours. |
| Refuse every cutoff before the upgrade | No row has the upgrade's time, and the documented step would need a file that the back office does not produce. |
| Load the file, and halt the book | Ten lines. But the fill is then gone, a book without a limit cannot halt, and its desk's sum is wrong while the other books trade. |
| Refuse if a stored quantity differs from the file's | Wrong: an unlogged +30 and a logged -30 look equal, and the import would give 70. |
| Refuse if the import would change a quantity, in a book that has ids of fills or trades without a source | Chosen. It loads nothing, and the usual file passes. |

The first check of a book stores its own time as a bound of the upgrade, and a book's first trade in this release stores 0. So the ids are scanned once, and never in a new cluster.
A gateway's trades do not count, because its statement lists them from the cutoff. `--as-of now` and `--assume-fills-logged` skip the refusal.

It misses a late fill that exactly equals a correction in the file, and a fill whose id 0.1 had dropped after its 24 hours. The data cannot show either. Take an import of 100, an undated
fill of 30 and a file with 130. If the fill preceded the cutoff, 130 is right. If it followed, and the back office corrected 30, 160 is. The rows and the file are the same in both histories, and
the first is every ordinary upgrade. A dropped id leaves only a quantity, as an import does. A check that refused these would refuse every upgrade, and the operator would override it with the same
knowledge that the assumption asks for. So this is an assumption in the guarantees. It refuses needlessly, once, if the cutoff
lies between the upgrade and the book's first import.

On real processes, books with a late `FILL` and a late trade were refused and kept 130. A book with only a back-office correction was not named. The corrected file loaded.

## Trading after an accepted loss

**Problem.** A restored cluster had lost an import, and its book traded at 400 instead of 700 once the venue's statement had resumed it. The manual said to repeat imports before
the gateways start. That is not enough: after most losses the gateways are still running, and resume by themselves. A book without a source never stopped at all.

| Option | Verdict |
| --- | --- |
| The firm's `accept-loss` halt for all | `RESERVE` and `RESERVE_ORDER` do not read the firm's rows. |
| The command halts each book | The partitions open before it can, and it may die in between. |
| An import resumes the book | It restores no halt and no reservation. |
| `reconcile --confirm` resumes it | An application may call `confirmBook` at each start, for upgrades. |
| Each book stores the loss epoch that an operator has confirmed | Chosen. It costs one comparison in a cluster that has never had a loss, and one lookup afterwards. |

The price is one more command after every `accept-loss`, also one that lost nothing. A book that was lost entirely cannot be told from a new one.

On real processes: backup, import of 700, restore, `accept-loss`. All three books refused until `--confirm-loss`, and the repeated import gave 700.

## Numbers in the wrong scale

**Problem.** `new OrderArguments(future.id(), 1000, price, ...)` compiles as it always has, and meant 0.1 contracts. A `MARK` with a four-place price valued the position at 1/10,000.

| Option | Verdict |
| --- | --- |
| Default to whole quantities and four-place prices | Terms never change, so the first fractional fill would need another name. |
| Check in the constructors | Decoding uses them too, and a `Value` bypasses them. |
| One appended boolean, which the released constructors leave false | Chosen. The processor refuses a named id without it. Marks and fills grow by one byte; the cost was not measured. |

New constructors take an `Instrument` and `BigDecimal`s. They, the publisher and `addInstrument` also refuse an instrument that lacks its registered id, which had addressed position 0.
`tryReserve` and `OrderReport` are new, and still take encoded numbers on trust. The gateway's `Order` needs no flag: it sends what it has reserved.

## Files

| Found | Fix |
| --- | --- |
| `VOD` was registered from a price in `GBp`. A later row of 10,000 at 1.25 `GBP` took its multiplier of 0.01, and loaded as 162.50 instead of 16,250. Seen on real processes; the test was written with the fix. | Refused without a multiplier or a market value. The terms cannot tell pence from a gilt. Dollars are exempt, because there 0.01 is nearly always a bond. |
| A file with only `GBp` rows was refused before the cluster's base currency was read. | It is read again with the cluster's. |
| Importing an export renewed an expired FX rate, so the next price tick permitted orders at it. | A rate counts as expired if the file has no valid mark in that currency. The first fix only kept an equal rate's age, so another cluster took it as new. Now it never replaces a stored rate, and is otherwise stored with the time 1 ms. A column for the rate's time was not needed. |

## Orders that await their record

**Problem.** The owner did not see an allowance's unrecorded orders, and a dead holder's stay unrecorded. Long 150 with an unrecorded sale of 100, a reduce-only halt admitted a sale of 51. With an
unrecorded buy of 50, a new position limit of 100 admitted a buy of 51. Gross limits were safe, because an allowance counts in them in full.

| Option | Verdict |
| --- | --- |
| The operator's call waits for every holder | A halt must not wait, and a dead holder never answers. |
| Revoke the allowances | Each application would have to open them again. |
| Always count an allowance against position limits | An allowance of 200,000 would block a limit of one contract for good. |
| Count what is held as open orders at the mark | Built first, and wrong: the bound is in value, so it is too low once the mark rises. After a rise from 1 to 2, the sale of 51 was admitted again; after one to 4, the buy. |
| Refuse the dependent orders as `ALLOWANCE_UNCONFIRMED`, until the holder shows that it has no unrecorded ones | Chosen. Under a reduce-only halt it returns its allowance. For a new position limit, it reports that it has seen the limit and recorded all earlier orders. |

The price is that a dead holder's allowance blocks its book's closing orders under a reduce-only halt until an operator releases it. A fill that overtakes its record is safe, by reading: it counts in the position and in the
allowance until the record arrives, which reserves only the unfilled rest.

An export holds no gross limit, parent or reduce-only halt, so a new cluster traded without them. The file now marks such books, and an import halts each that has none. It does not compare their values.
That test was written with the fix.

## Tried, and right

One run each, without faults: a future in euros and a share in pence in two books, after a tick and a rate; a position limit with a fractional order; the collar; an export and its import.
With two allowances and 1,091 accepted orders on both sides, a desk's gross worst case stopped at 2,999,980 of 3,000,000. `tryReserve` was refused 1 ms after the firm's halt, and no allowance stayed held.
The gateway was only read, and no member or holder was killed in these runs.

## Replaced tests

All mappings were read. The changed tests of names and limits were compared line by line, and are as strict. Of the earlier ones, a few bodies and the ledger's checker were sampled.
`requestsGarbledReportThatFollowsDisconnection` had no successor; it is back as `GatewayGapTest.booksGarbledReportThatFollowsDisconnection`, and passes.
Two expected failures ended without a fix, as their author says: a file that is cut within its last whole number is detected only with a total, and an unnamed scale not at all.
