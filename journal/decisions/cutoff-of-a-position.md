# The cutoff of a position

**Problem.** A position is its loaded quantity plus the executions from its cutoff on. Three functions decided whether a new quantity gets a cutoff, from whether its book had trades, a source or
a suspension. Each had been added for one failure, and bugs 218 and 219 fell between them.

**Rule.** `ImportCutoff.getCutoff` returns the position's own row, or else the book's. Whatever states a quantity states its cutoff. Only a whole file gives a book one.

| Load | Cutoff |
| --- | --- |
| A whole file with `--as-of` | The book's, which voids those of its positions |
| A partial file with `--as-of` | Each listed position's |
| A whole file without, other than the cluster's own export, in a book that has had no order or execution | The book's; positions keep their own |
| Any other new quantity, and `CORRECT_QUANTITY` | The position's |
| A new quantity of 0 | None, unless the book is new and has none, and no export repeats a position of ticks: an export lists a position whose first fill was lost as 0 |

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| A row for every position | The simplest rule, but 2M more rows on three replicas, and twice the writes of a load. |
| The cutoff in `Position` | Eight bytes more in the row that every host copies, for a value that only a primary reads. |
| Advance the book's cutoff at each plain import | Drops the lost fills of the positions that exist. |
| A row only where the book's cutoff is not this load's | Chosen. An import passes its cutoff with each batch. |

`LOAD_POSITIONS` has no name for a load. Its batches share the book's cutoff for 2 s after a first batch that was full, which is how a loader fills a large book. After that, each position gets a row.

A statement starts at the book's cutoff, so a position's must not precede it. A partial file with an earlier one is refused. But a whole plain file can follow partial ones. Voiding their cutoffs
drops fills if that file is an export, and taking the earliest for the book invents positions in instruments that were closed since. So the book's row stores both times.

## An interrupted import of a new book

If a newer file completes it, the first file's cutoff is wrong for each position that the newer one omits. If the same file is imported twice, the first cutoff is right. The rows looked alike.
A new book is now suspended until its last batch, as a replaced one is, and only a suspended book takes a second cutoff. That also stops orders against half of a book.

## A file without `--as-of`

The import's start was the cutoff, which ignores each execution since the file was produced (O23). A file cannot include an execution after its last modification, so that time is the better bound, plus 10 ms by which
the kernel's clock for files may lag. A first margin of one second silently dropped that second's trades (bug 396). The first plan trusted it. But a zip archive stores local times, so a file from New York looks five hours older on a host in UTC, and the afternoon's trades would
count twice. An execution between the two times is therefore added and halts its book. Where the file is as the manual requires, and its time is right, there is none.

## Measurements

500,000 positions in 2,000 books. Three members and the command shared four cores of a loaded machine, with default settings. The two versions ran alternately, in two series of three.

| Seconds | Release 0.4 | With these checks |
| --- | --- | --- |
| Plain import into a new cluster | 9.3 to 10.6 | 9.9 to 12.2 |
| `--overwrite` of every quantity | 10.3 to 12.0 | 10.3 to 13.4 |
