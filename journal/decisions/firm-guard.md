# The firm's guard, and changes that span partitions

**Problem.** Nine bugs of release 0.4 had one shape: a change wrote the firm's rows and each book's, and something came in between (211, 212, 234, 235, 279, O20, O33, O34, and 236 for imports).
Three of them cannot be fixed by any sequence of updates. `RESERVE_ORDER` and `CREATE_BOOK` see only their own routing key, and no update reaches a book that does not exist yet, or whose partition is down.

## How a book learns the firm's state

| Option | New book | Unavailable book | |
| --- | --- | --- | --- |
| A copy in each book, as before | No | No | Kept for halts only; see below |
| A new book refuses orders until a command admits it | Yes | No | Breaks every documented program without a hierarchy |
| A background task repeats the copies | Late | Late | Orders pass until it runs, and it needs a process that lives |
| A row in each partition that any routing key may read | Yes | No | A new kind of row in the store, the copies and the backups |
| A value in the cluster state, as the loss epoch is | Yes | Yes | Chosen |

Only the last was built. The catalog is already committed by the voters, stored, and given to each primary, so the core gained a map in it, a compare-and-set, and a getter in `ProcessorContext`.
It knows no trading term. A catalog without values has its old encoding.

The firm's rows stay the truth. `FirmGuard` derives three flags from them (halted, any halt, any limit), under a version that never recurs. A publisher reads the cluster value, then the firm's rows, and
then compares and sets, until both agree. So a delayed publisher cannot replace a newer value. It then asks each partition's primary for its value, because the commit does not say who has learned it.

**The copies of a halt stay,** although the guard alone would have deleted that code. Partitions serve without a coordinator, and a kill switch must work then. Released readers also watch `BookLimit.halted`.

## What is safe after a prefix

The first design wrote the guard before the firm's row when it restricts, and after it when it relaxes. That needs a fence between a concurrent halt and resumption, and
it makes the kill switch wait for a coordinator, up to its timeout. So the firm's row comes first, and **a reader completes what it shows**: `listHalts` of the firm, and so `limits`, publishes the guard before it returns.
An interrupted call has promised nothing until then. A cluster of release 0.4 gets its guard [at the first join](upgrade-at-join.md).

A listing is the opposite case, because its flag only refuses: the book comes first, with a fencing token against detachments and losses ([211](../bugs/bug-211-detach-races-listing.md)).
After a loss, the two sides are from any two instants. Every book then awaits its confirmation, which repairs the book's side first.

## Wrong guesses

- **The guard in `CHECK_BOOK` too.** `reconcile --confirm-loss` would then report each unlisted book as halted, by the firm's own `accept-loss` halt. It binds only reservations.
- **Any parent's limit refuses unlisted books,** as it does for a checker. A firm may give one desk a limit while released programs trade other books, and nothing is exceeded then. Only the firm's own limit claims every book.
- **The guard binds listed books too.** Their checkers read the firm's rows anyway, and a resumption without a coordinator would leave the whole firm halted.

## Evidence

`PrefixTest` runs the real processors and `RiskControls` on one in-memory book for each routing key. For each of 11 operations it stops after every update, takes each partition and the coordinator away, runs every other operation
between any two updates, and restores the firm and the books from every pair of steps. It compares `RESERVE_ORDER`, `RESERVE` and a checker with what `limits` reads, also in a book that it creates afterwards.
